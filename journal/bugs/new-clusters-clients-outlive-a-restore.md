# A client of the new cluster went on after the restore, with numbers that meant something else

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** A slow `fs put` had begun on the new cluster, and the backup had an upload of the same number. The put exited with 0, and its file began with 1 MiB of the other writer's bytes. The handle of a removed trial job likewise cancelled a restored job.

**Cause.** The restored cluster's history descends from the new one's, so its clients follow it. Holders, workers and the restore itself must.

**Fix.** A client that has written or submitted anything does not trust a map that begins a restore. Moving the counters would not do, since the backup's rows already have those numbers.

**Test.** `whole_backups::a_client_that_has_written_to_the_new_cluster_does_not_get_into_the_restored_one`.

**What is left.** Clients that had only read went on, until [a later fix](attached-handle-cancels-a-restored-job.md).
