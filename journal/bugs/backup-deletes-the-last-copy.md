# A repeated backup deleted the last copy of a file

**How it showed.** A check deleted most of a cluster's files, took a backup, damaged a remaining file in the cluster, and took another. That backup
exited with 0, and its folder no longer had the file's bytes.

**Cause.** To free a pack that was less than half used, a backup forgot the pack's values and asked the cluster for them again. It deleted the pack even
if the cluster had lost one.

**Fix.** A backup [asks the cluster](../../crates/db/backup/src/values.rs) only for values that its folder does not have intact. It moves the others from
pack to pack. Falling back on the pack after a failed read would also work, but it needs a second path and loads the cluster.

**Test.** `a_later_backup_keeps_the_last_copy_of_what_the_cluster_has_lost`, for a blob and a block.
