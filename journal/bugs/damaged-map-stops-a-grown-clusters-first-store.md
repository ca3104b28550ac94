# A damaged map stopped a grown cluster's first store

**Found by** a model that tested `e2210dd9`.

**How it showed.** It said that partition 0 had no other replica, which was false.

**Cause.** It judged by the bootstrap map. A damaged `identity` did the same on any store of such a cluster.

**Fix.** The folder's own map decides if it can be read. Otherwise the mark of growth, without the mark `only-copy`, shows that there are peers, and the store fetches their map.

**Test.** `replicas::the_stores_of_a_grown_cluster_get_a_damaged_map_or_identity_from_the_others`. It failed on a build from before the fix.
