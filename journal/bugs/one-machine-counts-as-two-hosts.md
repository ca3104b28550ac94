# One machine counted as two hosts

**Found by** a model that tested `e2210dd9`.

**How it showed.** Stores were listed by number, and holders on the same machines by name. Two machines were lost, and half of the files with them.

**Cause.** A host was the text of an address.

**Fix.** From format 15 on a heartbeat has a hash of the kernel's boot id and the network namespace. Holders with the same one share a host. [The decision](../safe-means-safe.md) has the options.

**Test.** `volume_placement::one_machine_is_one_host_under_any_address`. It uses what the fix adds, so it cannot be built without it. The script failed before the fix and passes after it.

**Cost.** After the upgrade, volumes with two copies on one machine move. A partition's replicas needed [another fix](two-stores-pass-for-two-hosts.md).
