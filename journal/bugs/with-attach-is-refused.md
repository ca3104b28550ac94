# `with attach(...)` raised for a colleague's running job

**How it showed.** The block read its results, and its end raised that the job was another's. For an observer it always did.

**Cause.** `shutdown` closed the job, whoever called it.

**Fix.** It closes only a job that the caller may steer, and waits for any. An explicit `close` is still refused.

**Test.** `test_exits.py::test_a_block_waits_for_a_colleagues_job_and_leaves_it_open`.
