# A store that moved kept its old host

**Found by** a model that tested `97928c34`.

**How it showed.** A store got another address, on a machine that had a store already. Partitions kept two replicas there, and lost their majority with that machine.

**Cause.** A new address did not change the store's host in the map.

**Fix.** From format 15 on it does, and the planner then moves replicas apart. A store's zone still cannot change.

**Test.** `volume_placement::a_store_that_moves_to_another_machine_counts_as_on_that_host`. It was not run without the fix: what it asserts is what the script showed to be false.
