# Snakemake took a reserved task for a failed one

**How it showed.** Found by reading. Beside a job of short tasks, workers hold reserves. A workflow then failed with `Its Tablestack job … was reserved`, and the rule ran all the same:
beside Snakemake's retry of it, or after Snakemake had exited.

**Cause.** The plugin listed the states of a task that has not ended, and `reserved` was not among them. It then no longer counted the task as one to cancel.

**Fix.** It lists the states of a task that has ended, and waits in any other.

**Test.** `integrations/snakemake/tests/test_executor.py`: `a_job_that_waits_in_a_workers_reserve_has_not_failed`.

**Cost.** None.
