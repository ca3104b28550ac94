# A worker outlived its local cluster

**How it showed.** Four workers were left after the clusters of Python's tests had been stopped, on a very busy machine. SIGTERM ended them.

**Cause.** `down` knows a node by its arguments, and took the first process that had them. A worker's child has them too, until it has become a keeper.
Once the pids have wrapped, that child comes first, so it got the signal and the worker did not. This was found by reading, and the race was not forced on real processes.

**Fix.** A process whose parent has the same arguments is not the node.

**Test.** `crates/cli/src/local/processes.rs`: `a_child_is_not_taken_for_its_node`.
