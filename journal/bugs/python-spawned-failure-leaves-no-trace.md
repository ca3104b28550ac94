# A spawned task's failure left no trace

**How it showed.** `with` ended quietly with 4 of 8 files, and removed the failed job.

**Cause.** Failures reached the program only through futures, and a spawned task has none.

**Fix.** A failure that no future has received raises at the job's end, and the job is kept.

**Test.** `python/tests/test_exits.py`: `a_failure_without_a_future_is_raised_and_its_job_is_kept`.
