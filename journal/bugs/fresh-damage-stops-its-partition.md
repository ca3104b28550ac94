# One new file that was damaged everywhere stopped its partition

**How it showed.** A file was damaged on all replicas within seconds of being saved, and then the power failed. Every store set the partition's log aside, so no file there could be read without an unsafe recovery.

**Cause.** A start checks the blobs of the entries after the checkpoint, and took any that had changed for damage to the log.

**Fix.** That is needed only for an entry that may not be committed, which the replica must not help to commit. The values of a committed entry are left to the refill, which mends them or finds them lost. The replica is behind until then.

**Test.** `lost_bytes::a_new_file_that_is_lost_everywhere_in_a_power_cut_stops_nothing_else`, and `a_committed_entry_with_a_damaged_blob_is_left_to_the_refill_and_sent_to_nobody_unmended` in the store's tests of recovery. Two tests demanded the old behaviour. `a_damaged_log_is_dropped_unless_it_is_the_only_one` now demands it of an entry that is not committed. The fuzzer allows changed blobs only where the start has noted them, in a committed entry.

**Cost.** None. The last entry before a power cut may not be known as committed yet, and damage to its blob still counts as damage to the log.
