# Idle connections delayed a dead worker's tasks

**Found by** a model that tested [the slower ticks beside a crowd](open/restart-of-stores-loses-live-workers.md), which caused it.

**How it showed.** With 40 silent TCP connections to each store, in a cluster's first minute or after a restart of all stores, a dead worker's tasks waited 25 s.

**Cause.** Whoever waited in a store's lobby counted as the crowd, and a bootstrap counted as a restart.

**Fix.** A crowd also needs 32 clients to have proved their credentials within two seconds, and a bootstrap does not count.

**Tests.** `only_a_queue_from_which_many_are_admitted_is_a_crowd` and `leases_outlast_a_crowd_of_handshakes_only_after_all_stores_have_restarted`.

The change that caused this, with this fix and its test, [has since been undone](open/restart-of-stores-loses-live-workers.md).
