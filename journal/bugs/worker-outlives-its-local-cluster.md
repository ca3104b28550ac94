# A worker outlived its local cluster

**How it showed.** Four workers were left after the clusters of Python's tests had been stopped, on a very busy machine. SIGTERM ended them.

**Cause.** `down` knows a node by its arguments, and took the first process that had them. A worker's child has them too, until it has become a keeper.
Once the pids have wrapped, that child comes first, so it got the signal and the worker did not. This was found by reading, and the race was not forced on real processes.

**Fix.** A process whose parent has the same arguments is not the node.

**Test.** `crates/cli/src/local/processes.rs`: `a_child_is_not_taken_for_its_node`.

**A second cause is still open.** Three workers were left after this fix. Two runs of pytest had shared a temporary folder, and one had deleted the other's clusters, or the program that stops them.
`down` then finds no cluster or cannot run. The stores end without their folders, but a worker goes on. That may well be what was first seen.
`down` should end the nodes that `started_with` finds for a folder that has gone.
