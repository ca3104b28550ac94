# A bad sector in a log stopped its store

**How it showed.** One page of a running store's log gave `EIO`, and the store stopped instead of writing a checkpoint.

**Cause.** `raft-engine` keeps only the kind of an error, and we looked for its number.

**Fix.** Our reader beneath the engine reports the kind that `EIO` has as damage, for reads, purges and copies alike. Two neighbouring faults were mended with it:

- A failed read was tried once more, though a purge can move entries twice. The second try now keeps purges out.
- A copy of the log on a full disk was a panic. The scrub now waits for room, and a disk that fills during the copy stops the store with the usual error.

**Test.** `bad_disk` among the cluster tests, and `entries_that_keep_moving_are_not_taken_for_damaged`.
