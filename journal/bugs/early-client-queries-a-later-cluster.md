# A client that had connected early queried the cluster that replaced its own

**Found by** `test_a_client_does_not_query_the_cluster_that_has_taken_its_own_ones_place`, which failed once in a run of all tests.

**Cause.** A store that has yet to form its cluster gives out a map without a history, and no cluster is foreign to that. A Python client
that only queried never asked for a later map. The failed run kept no logs, but a client that is made to connect so early fails in the same way.
[A restore](restore-takes-a-new-cluster-for-an-old-one.md) had the same flaw.

**Fix.** A query waits until its client's map has a history.

**Test.** `test_a_client_that_connects_before_its_cluster_has_formed_is_bound_by_its_first_query`, which fails without the fix.
