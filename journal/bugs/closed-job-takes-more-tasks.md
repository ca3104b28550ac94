# A closed job took more tasks

**Who found it.** A model that tested the core.

**How it showed.** While a store was paused, 2 of 8 Python jobs took and ran another client's task after `close` had returned.

**Cause.** `close` returned once its order was in the outboxes of partition 0.

**Fix.** It now waits until that order has reached each of the job's partitions. `shutdown(wait=False)` and the end of a program still wait for none, and the other ways wait for the job's end anyway.

**Test.** `test_close_returns_only_when_no_partition_takes_tasks`.

**Cost.** Two reads for each of the job's partitions. `close` waits while one of them is down.
