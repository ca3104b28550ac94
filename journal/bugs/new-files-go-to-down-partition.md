# File calls went to a partition that was down

**How it showed.** `new-files-go-to-down-partition`: 7 of 30 large files could not be saved in new directories, and 5 of 30 files that were elsewhere could not be read.

**Cause.** The client picked the partition by the hash of the directory alone, though any can run the call.

**Fix.** If the map says that this partition has no majority, the client [picks among those that have](../../crates/client/src/files/mod.rs).

**Test.** `files::tests::calls_keep_off_a_partition_that_is_down_and_otherwise_stay_where_they_were`, in the client.

**Cost.** A directory that is made during an outage stays on the stand-in, so later calls borrow its names.
