# `node settle` waited for a drained store

**Who found it.** A model that tested the operator's tools and had not written them.

**How it showed.** With a drained store stopped, `status` exited with 0 and `node settle` with 1.

**Cause.** It waited for every silent store, since a new one is about to get replicas.

**Fix.** It waits only for the active ones.

**Test.** `copies::a_cluster_settles_without_a_drained_store`.
