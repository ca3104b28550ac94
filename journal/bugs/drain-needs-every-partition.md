# No worker could be drained while a work partition was down

**How it showed.** `drain-needs-every-partition`: with partition 3 of six down, `CALL drain_worker` for a worker of another partition failed with "partition 3 is unavailable".

**Cause.** [The procedure](../../crates/os/views/src/scheduler/drain.rs) looked for the worker in a snapshot of all work partitions, since it may have [moved on or taken a new name](drain-misses-a-renamed-worker.md).

**Fix.** It leaves out the partitions that are down, and tells the worker where it finds it. It still returns only on the presence `Left`, which is the worker's own word that it leaves for good: a stay that it follows with another ends as `WentOn`.
So no row on a partition that is down can contradict that. A worker's absence proves nothing, though. If the search is in vain, it asks all partitions once more, and names one that is still down. It calls a worker unknown or lost only if all have answered.

**Test.** `a_worker_is_drained_while_another_partition_is_down` in `cli`. Beside it, `a_worker_that_may_be_at_a_partition_that_is_down…` guards against a false success.

**Cost.** During an outage a drain takes 5 s, which is how long a partition is given to elect a leader. One that fails takes 15 s or more, where it took 5.
