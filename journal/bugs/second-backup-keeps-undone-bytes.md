# A second backup kept bytes of a history that was undone

**Found by** a model that tested the operator's tools and had not written it.

**How it showed.** After the folders had gone back to copies, records that end in their own CRC got the same addresses, lengths and checksums. The restored files had the undone bytes.

**Cause.** A small value was reused by its extent.

**Fix.** Every small value is fetched, and the folder's is reused only if it is equal, or the cluster has lost it.

**Test.** `whole_backups::a_backup_after_the_folders_have_gone_back_keeps_no_undone_bytes`.

**Cost, and what is left.** Each backup reads all small files from the cluster.
