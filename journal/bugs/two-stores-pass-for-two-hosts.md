# Two stores on one machine passed for two hosts

**Found by** a model that read the code.

**How it showed.** Only in a scenario: a partition kept two replicas on stores that had one machine under two names.

**Cause.** Volumes go by [the machine's number](one-machine-counts-as-two-hosts.md), but replicas went by the map's hosts, which came from the addresses.

**Fix.** From format 15, partition 0 gives the stores of one machine one host in the map, and the planner moves replicas apart. They get their own hosts back only while all stores are up, since after a boot they report the new number one by one.

**Test.** `volume_placement::a_partitions_replicas_leave_a_machine_that_has_two_stores_under_different_names`.

**Cost.** Such replicas move after the upgrade.
