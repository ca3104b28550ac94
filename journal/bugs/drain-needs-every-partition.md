# No worker can be drained while a work partition is down

**Still open**, as the known issue `drain-needs-every-partition`. No fix has been tried.

**How it showed.** In its script, partition 3 of six is down. `CALL drain_worker` for a worker of another partition fails with "partition 3 is unavailable".

**Cause.** [The procedure](../../crates/os/views/src/scheduler/drain.rs) looks for the worker in a snapshot of all work partitions, since it may have [moved on or taken a new name](drain-misses-a-renamed-worker.md).

**The fix to try.** Leave out the partitions that have no leader, and tell the worker where it is found. Its absence proves nothing then, since its latest row may be on the partition that is down.
So return only if the worker has itself said that it leaves, in answer to this drain, and else name that partition.
