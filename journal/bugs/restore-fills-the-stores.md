# A restore filled the disks of stores that were too small

**How it showed.** A backup with 57 MiB of small files was restored onto stores of 40 MiB. All three stopped, and could not start again.

**Cause.** The plan checks only the holders' room. Stores wrote their staged replicas without looking at their disks.

**Fix.** A store [stops staging](../../crates/db/store/src/sockets/backup.rs) at half its reserve, deletes what it has staged, and says why. The cluster stays closed, as after any restore that breaks off.

**Test.** `a_restore_that_does_not_fit_a_store_says_so_and_gives_the_room_back`.
