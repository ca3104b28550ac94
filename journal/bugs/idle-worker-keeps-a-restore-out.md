# An idle worker keeps a restore out

**Found by** the test command, in seed 5 of the faults with separate holders.

**How it showed.** `restore` into a new cluster failed with "the cluster is not empty: partition 4 has draining sessions". Nothing was lost, and a second try would have passed.

**Cause.** A restore asks each service for the census by which the simulator finds leaked rows. That counts sessions that are on their way out, and idle workers too are sent from one partition to another.
The flaw is old. [Moves that gather](../strained-stores.md) probably made its moment longer.

**Fix.** A service names the kinds of its census that pass by themselves, and from format 15 on a restore overlooks them. A session's leases still count.

**Test.** `an_idle_worker_on_its_way_to_another_partition_keeps_no_restore_out` first asserts that the census counts the session, which is what used to refuse the restore.
