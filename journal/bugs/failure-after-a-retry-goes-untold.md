# A task that failed again after `retry` went untold

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** `with` ended quietly, and removed the failed job.

**Cause.** `retry` forgot the failures, and no thread was left to note the new ones.

**Fix.** [`with` asks the job](spawned-failure-is-lost-after-an-outage.md). `retry` forgets only what was shown.

**Test.** `python/tests/test_job_endings.py`: `a_failure_after_a_retry_is_raised`.
