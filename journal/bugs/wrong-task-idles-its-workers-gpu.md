# A wrong task kept its worker's GPU idle

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A task with a GPU waited for a second opinion. The free GPU of the worker on which it had failed stayed idle, and another job's tasks waited.

**Cause.** A partition earmarked amounts for another partition's search on any equipped worker, also on one that the search avoids.

**Fix.** From format 15 it earmarks only on workers that meet the search, as the searching partition does.

**Test.** `programs::turns::a_worker_gathers_nothing_for_a_task_that_avoids_it`, which fails with the binary from before the fix.
