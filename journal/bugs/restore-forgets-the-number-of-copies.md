# A restore forgot the number of copies

**Found by** a model that tested `e2210dd9`.

**How it showed.** A cluster kept five replicas and five copies. After a restore it had three of each, and nothing said so.

**Cause.** The restored map is the new cluster's, with a few fields of the backup's. The numbers were not among those.

**Fix.** `restore` raises both numbers to the backup's as far as the nodes go, and names the command for the rest. It does not refuse a smaller cluster, since the manual promises any number of stores.

**Test.** `a_restore_keeps_the_number_of_replicas_as_far_as_the_stores_go`.
