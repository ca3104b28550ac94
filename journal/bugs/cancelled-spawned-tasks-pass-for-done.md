# `with` passed over spawned tasks that somebody had cancelled

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** After `task cancel` or `job cancel`, `with` ended quietly and removed the job.

**Cause.** Only the state `failed` was noted.

**Fix.** A cancelled or skipped task that no future has shown counts too, and so does a cancelled job with such tasks left. What the program has cancelled itself does not.

**Test.** `python/tests/test_job_endings.py`: `what_another_has_cancelled_is_raised`, `what_the_program_has_cancelled_itself_is_not_raised`.
