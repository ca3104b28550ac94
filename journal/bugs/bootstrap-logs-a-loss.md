# A new cluster logged that it had lost its logs

**How it showed.** On a loaded machine, a store of a cluster that was just being bootstrapped logged the error "a majority of the replicas lack their logs". The partition served a moment later.

**Cause.** A bootstrap replica counts as having lost its log once any replica has an entry. One round of recovery had one store's answer from before the first election, and another's from after it.

**Fix.** The error is logged when a second round finds the same. No replica recovers any sooner.

**Test.** `a_slow_bootstrap_is_not_taken_for_a_loss_of_logs` in `crates/testing/replication`, which also sees that a real loss is logged.

**Cost.** None.
