# A backup after an unsafe recovery destroyed the last copy of a lost file

**Found by** a model that tested `e2210dd9`.

**How it showed.** An unsafe recovery lost a file together with its name. The next nightly backup exited with 0, and replaced the one that had the file.

**Cause.** A backup gave way unless it counted lost bytes. A file without a name counts none.

**Fix.** One function, `Precedent::give_way`, decides for folders and buckets whether the earlier backup may go. It refuses if the cluster has had an unsafe recovery since.

**Cost.** After a recovery, a timer's backups fail until it gets a new folder. The runbook already asked for that.

**Test.** The last step of `a_backup_keeps_the_earlier_one_if_an_unsafe_recovery_has_left_files_without_their_bytes`, where the backup used to succeed.
