# Replicas set gives up on many holders

**Found by** a model that tested `e2210dd9`.

**How it showed.** On a sound cluster of 1,500 or 2,000 holders with few files, `replicas set 3 --large-files 4` exits with 1 after about three minutes: "nothing is moving: 1 of 500 volumes lack a copy". All have their copies. `status` says the same, at 2,000 holders for two more minutes. No fault. 3 of 3, and one more run whose set-up failed on starved cores.

**Cause,** as read at that commit. `crates/db/engine/src/volumes/tending.rs:282` scans one holder an entry, which was six a second. `system.rs:321` reports a scan as one volume, and `cli/src/commands/node/waiting.rs:120` sees no progress. By reading, the rebuilding of a dead holder waits in the same queue. Fill each tick's 256 volumes from several holders, and count the scan as progress.

**A fix, not yet confirmed by the script.** From format 15 on a tick scans 256 volumes of as many holders as that takes, and the count of unsettled volumes falls as the scan goes on. `one_tick_scans_many_holders_that_have_few_volumes` tests both. In the script's one run since, on eight cores at a load of 150, its last query got no answer. [The script](../../../checks/known/crowd/replicas-set-gives-up-on-many-holders.py) shows it.
