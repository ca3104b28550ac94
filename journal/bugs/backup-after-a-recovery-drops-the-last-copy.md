# A backup after an unsafe recovery dropped files' last copies

**Who found it.** A model that tested the operator's tools and had not written them.

**How it showed.** After a recovery, `status` named some files as unreadable. `backup` exited with 0, and replaced the earlier backup, which had them. 0.2 did so too.

**Cause.** A backup counted as lost only the values that have a row and cannot be read. A recovery loses the rows too.

**Fix.** The store sends the number of such values with its snapshot. The backup then fails and keeps the earlier one, as for other losses. Files whose names were lost too cannot be noticed, so the manual says to use a new folder.

**Test.** `whole_backups::a_backup_keeps_the_earlier_one_if_an_unsafe_recovery_has_left_files_without_their_bytes`.

**Cost.** 0.2's command fails on such a snapshot without a clear reason.
