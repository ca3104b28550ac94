# A store logged as damaged what had only been deleted

**How it showed.** A store that stayed behind for lack of disk logged the error "extents are damaged, and no store has them". Their file had been deleted, and nothing was wrong.

**Cause.** A replica that is behind has rows for bytes that all stores have freed, itself too if it has made room for a checkpoint. It cannot tell that from damage.

**Fix.** Only a leader logs that error, as `status` already went only by the leader. Any other replica warns that the bytes are missing, and may have been deleted.

**Test.** `full_disks::a_voter_that_has_no_room_and_is_not_needed_stays_behind_and_calls_nothing_damaged`.

**Cost.** True damage that a follower cannot mend is a warning in its log, and no longer an error.
