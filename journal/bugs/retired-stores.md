# Removed stores that booted again served clients

**How it showed.** The script `retired-stores`. Three removed stores booted again: one intact, one old and one empty. 8 of 20 reads were stale, and 9 of 20 acknowledged writes never reached the cluster.

**Cause.** Among themselves they were a cluster with one lost disk, and a client believed the first map that it heard.

**Fix.** [The cluster keeps telling removed stores, a store that starts greets the others, and a client asks up to six for their maps.](../retired-stores.md) [What is left](../../docs/guarantees.md#what-all-promises-assume) needs them to be out of every current store's reach. That is the known issue `retired-stores-revive`, which [a mark beside the folder](older-folder-revives-a-removed-store.md) has narrowed since.

**Test.** [`a_client_that_can_reach_both_takes_the_current_stores()`](../../crates/cli/tests/cluster/retired.rs) and [`they_serve_no_client_that_knows_of_a_store_which_it_cannot_reach()`](../../crates/cli/tests/cluster/retired.rs).

**Cost.** A start after a power cut takes 0.4 s longer, or up to 2 s if a store is dead. A client makes up to six handshakes, and a wrong address in its file is an error.
