# A backup that lacked a file displaced a bucket's whole one

**Found by** a model that tested `e2210dd9`.

**How it showed.** The cluster lost a file. The next backup exited with 1, but became `current`, and `restore` then lacked the file.

**Cause.** The bucket had its own rule for keeping an earlier backup. It kept the objects, but not the pointer to them.

**Fix.** That rule is deleted. The command reads the bucket's manifest, and [the folder's rule](backup-after-a-recovery-drops-lost-files.md) decides before anything is uploaded.

**Test.** `test_a_backup_that_lacks_a_file_leaves_the_buckets_whole_one`.
