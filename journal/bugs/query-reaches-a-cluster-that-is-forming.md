# A Python client could query a cluster that was taking its own one's place

**Found by** one failure of `test_a_client_that_connects_before_its_cluster_has_formed_is_bound_by_its_first_query`, in a whole run of the tests.

**Cause.** A client refuses a store of another history. But a store has no history until its cluster has formed, and such a store passed. It then answered for the new cluster.

**Fix.** The client logs in again until the store has a history, and fails after its timeout.

**Test.** The same test now also queries one store of the unformed cluster. That fails without the fix.
