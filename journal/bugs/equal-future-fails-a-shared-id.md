# equal-future-fails-a-shared-id

A script that is run again fails its job with "different task", if a call with an `id` takes a future whose function has a set literal or takes a pydantic model. Give that future's task an `id` too.

**Who found it.** A model that tested the fixes, and had not written them.

**Cause.** A future without an id is known by its pickle, in which a set's order differs between processes.

**Fix.** [Calls are no longer compared](../ids-and-resuming.md). A script that is run again passes `resume=True` and gets its earlier results. Without that, its `submit` raises at once, and the job is unharmed.

**Test.** `test_ids.py`: `a_script_that_resumes_runs_only_what_its_job_lacks`.
