# A restored cluster kept some of the old one's membership

**Found by** a model that tested the operator's tools and had not written it.

**How it showed.** Owners placed new volumes on the old cluster's holders, which deleted them. They also counted no zones. After an unsafe recovery of some partitions under 0.1, a restore cancelled the running jobs.

**Cause.** Partition 0's outboxes still had news of holders. The zones were not counted anew. Every partition got the highest count of recoveries, and took the rise for a loss.

**Fix.** A restore into format 13 withdraws such news, counts the zones, and keeps each partition's count.

**Test.** `transplants.rs` in the kernel's scenarios. `whole_backups::the_old_clusters_holder_and_the_restored_cluster_refuse_each_other` shows what already held.
