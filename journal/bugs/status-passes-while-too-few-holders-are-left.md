# `status` exited with 0 beside empty disks

**Found by** a model that tested `e2210dd9`.

**How it showed.** Four copies were kept on four nodes, and one died. `status` then passed whatever the volumes lacked, and an operator who replaced disks in turn lost a file.

**Cause.** With too few holders, all unsettled volumes were excused, and only warned of.

**Fix.** The excuse and its warning are gone. Too few nodes make `status` exit with 1. `replicas set` without `--large-files` keeps no more copies than there are nodes.

**Test.** `replicas::status_fails_while_the_cluster_has_fewer_nodes_than_it_keeps_copies`. It failed on a build from before the fix.

**Cost.** Such a cluster is degraded until a node is added, or the number is lowered.
