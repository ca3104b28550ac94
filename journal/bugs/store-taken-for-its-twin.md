# A store was taken for its own twin, and a real twin could go unnoticed

**How it showed.** `store-taken-for-its-twin`: after kills and drains, a store logged that another process had run as it, and recovered again. None had.

**Cause.** Two things let a run that had ended pass for a later [life](store-runs-twice.md) than the present one.

- Replicas forgot the life of a replica that had moved away. When it moved back, it counted from 0 again. A store that had been down through both moves still knew the old, higher number.
- A run that only one store had heard of could have as high a number as the next, or a higher one if the disk was emptied between them.

The first could do worse than warn. If the old run was a frozen process, the others took it for the present one when it woke. It then made a majority with a store that lacked the last writes, and those were lost.

**Fix.** A life is remembered until its store is removed. And its number is at least the wall clock's time. Safety does not rest on that: with a wrong clock, the second case can still cost one needless recovery.

**Test.** `lives.rs` in `crates/testing/replication`: both false alarms, and the frozen store, which was elected without the fix. The old run's clock is years ahead there.

**Cost.** Protocol: about 4 bytes more for each replica in Raft's messages and in each write of a log, and 16 for each store that once had a replica of the partition. The encoding is the same.
