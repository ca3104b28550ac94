# A hung disk filled the sound stores with log

**Who found it.** A model that tested the stores.

**How it showed.** One store's disk hung while the others' were small. One run ended with:

    the empty cluster still refuses one message after 60 s (store 2 has too little free disk; remove what is no longer needed); a sound store has 454 MiB of log, and 201 MiB free

**Cause.** Replicas kept their log for every follower that answered heartbeats, up to `--kept-log` in each partition, even when they had no room.

**Fix.** A store that is short of disk keeps the log before a checkpoint for 30 s, as it does for a dead follower.

**Test.** `stores_that_are_short_of_disk_keep_no_log_for_a_follower_whose_disk_hangs` in the scenarios of replication.

**Cost, and what is left.** The sound stores can refuse new work until that time has passed. The follower then needs a checkpoint.
