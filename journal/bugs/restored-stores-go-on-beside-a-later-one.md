# Restored stores went on, and then mixed their logs with a later store's

**How it showed.** `restore-after-growing`, in one run of four: a backup of three stores was restored, and a fourth that had joined since was started too. Some files read as in the backup and some as later, and `status` only said that replicas were catching up.

**Cause.** If the restored stores were a little quicker than the fourth, they recovered on each other's word, and committed entries in the backup's configuration. Then they took the later map, and shared partitions with a replica whose log contradicted theirs
under the same terms and indexes. (A store that was [excused](one-store-missing.md) in the backup, and is not in it, does the same without any growing.) Partition 0 could not commit, so [its greetings](restore-after-growing.md) never left, and the others served. Besides, every partition served between its election and the greeting.

**Fix.** A replica notes each *cold start*, a recovery on the word of other recovering replicas, with the cluster's time, its configuration and the end of its log. The map notes when each partition's last configuration settled.
In one history no cold start comes after a later configuration has settled. So a replica that sees that is *revived*. It passes for one that has lost its log, but keeps its files, and tells all partitions to serve nothing, which needs no log.
If the others have a leader without it, it is set aside. Otherwise `status` exits with 3, and the operator restores again, or abandons the later store, which keeps what was saved since the restore.
A replica that has committed what a cold start had forgotten is set aside too. And a leader that is elected after a cold start holds its requests until partition 0 has answered its greeting.

The same notes shrink the assumption on former replicas: what revived replicas have saved is set aside and not deleted, and a revived one that is still a voter brings no entry of its own history into the partition's log.

**Test.** `restores.rs` in `crates/testing/replication`, which starts the later store at 60 moments, and `revivals.rs` among the cluster tests.

**Cost.** After a power cut or a restore, a partition serves one round trip to partition 0 later, or up to three seconds later while that one is down. Raft's messages have some 12 bytes more. Format 9 has new fields in the map and in each log's state, and two more partition messages.
A revived replica stops all partitions until three seconds after it has been replaced.

**Limits.** It takes two stores' wall clocks that do not go back across the restore. While partition 0 is down, the other partitions cannot compare their ages, and after three seconds each serves what it has.
