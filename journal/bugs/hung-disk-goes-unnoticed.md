# A hung disk went unnoticed

**How it showed.** `hung-disk-goes-unnoticed`: a follower's sync never returned. `status` said that all replicas vote, and nothing was rebuilt, so the
next failure stopped all writes.

**Cause.** A store's life was judged by its replica thread, which never waits for the disk.

**Fix.** `status` already showed such a replica as behind. Now a store with a write that is 15 s old also answers no roll call, so its replicas are
rebuilt, and `status` names the cause.

**Test.** `the_replicas_of_a_store_whose_disk_hangs_are_rebuilt` in `presence.rs` of `crates/testing/replication`.

**Cost.** Protocol: a field in a store's status.
