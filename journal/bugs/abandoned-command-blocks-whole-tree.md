# A command that had timed out kept a whole tree from being read

**How it showed.** `abandoned-command-blocks-whole-tree`: with a partition down, `fs rm` of a directory timed out. Of 30 files below it, 26 could be read before, and 7 afterwards.

**Cause.** The directory's name was recalled from all its holders, one of which was down. Younger readers queued behind the command.

**Fix.** While a recall waits for a holder whose stream is stalled, the home [goes on lending to readers](../../crates/os/files/src/sharing/lend.rs). It recalls them when that holder is heard again, so the writer still gets the only copy.

**Test.** `outages::readers_overtake_a_writer_that_waits_for_a_partition_that_is_down`.

**Cost.** While a stream is stalled, the lent names are read once a second. They have a new field in format 8.

Readers on the command's own partition were [mended later](abandoned-command-blocks-its-partition.md).
