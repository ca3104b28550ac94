# A purge that met a damaged entry stopped its store

**How it showed.** By reading, beside [the scrub's fault](scrub-dies-of-fresh-damage.md). The store ended with an error, and its next start set the whole log aside. So one changed bit cost all the replicas of a thread their logs.

**Cause.** A purge copies the entries that are still needed out of old files, and took every error for a failed write. A leader ended likewise if a follower needed an entry whose blobs it could not mend, and which it had committed but not yet applied.

**Fix.** A purge that meets damage, or a sector that cannot be read, leaves the old files in use. The engine does not say whose entry it was, so all the thread's partitions take a checkpoint, and the scrub then moves the log to new files.
A follower waits for a committed entry until it has been applied, when a checkpoint can stand in for it.

**Test.** `store`: `a_purge_that_meets_damage_asks_for_checkpoints_and_works_once_that_entry_is_dropped` and `only_damage_that_would_keep_an_entry_from_being_committed_or_applied_stops_the_store`.

**Cost.** After such damage, a follower of any of that thread's partitions that is behind is sent a checkpoint and not the log.
