# A power cut lost a received message and a fetched file

**How it showed.** `power-cut-loses-received-mail-and-fetched-file`: 7 s after exit code 0, the message was in neither the file
nor the mailbox, and the fetched file was empty.

**Cause.** Neither command synced what it had written. For the same reason an error that NFS reports late went unseen.

**Fix.** `mail receive` syncs its output before it consumes. `fs get` syncs the file before the rename, and its folder after that.

**Test.** `local_files::what_cannot_be_synced_is_neither_reported_as_fetched_nor_consumed` makes every `fsync` fail.

**Cost.** One or two syncs for each command whose output is a file.
