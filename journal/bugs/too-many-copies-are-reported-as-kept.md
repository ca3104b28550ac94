# Five copies were accepted on three nodes

**Found by** a model that tested `e2210dd9`.

**How it showed.** `replicas set 3 --large-files 5` exited with 0, and files kept three copies without a word.

**Cause.** The owners capped the number at the nodes, and `SetReplicas` checked only the replicas.

**Fix.** From format 15 on `SetReplicas` refuses to raise the copies above the nodes that are neither dead nor leaving. In any format `status` fails while the nodes are too few.

**Test.** `replicas::status_fails_while_the_cluster_has_fewer_nodes_than_it_keeps_copies`. It failed on a build from before the fix.
