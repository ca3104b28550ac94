# Names across partitions: borrow the row, instead of two-phase commit

> Since then, a task's inputs are mostly [found by walks, and not borrowed](walks.md), new files are [lent ahead](lending-ahead.md), and a very large transaction
> [borrows in stretches](large-transactions.md). A task's commit mostly has [intents](intents.md) for the names that it changes.
> Directories, contested names and clients' calls still go as told here.

**Problem.** A task's renames, writes and result are one transaction, and its names may be on any
partitions. The night resolves 4.5 paths a task, and nearly all start with the same two directories.
DBOS's prototype lost half its throughput when 0.1% of transactions crossed partitions.

**Options.** This choice rests on reasoning; only the chosen design was built.

1. *One partition owns all directories.* Simple, but it carries a share of every task, and when it is
   down everything is.
2. *Two-phase commit with intents, wait-die, and shared holds on remote entries as a cache.* The
   starting design. That is two mechanisms (holds that are recalled; intents that are prepared,
   decided and undone), a task's effects that depend on each other must be evaluated in pieces on
   several partitions, and a snapshot must judge each intent by its coordinator's row.
3. *Only the holds, made exclusive too.* If a partition can hold a remote row for reading and have it
   recalled, it can as well hold it for writing, and send the new value back. That is cache coherence.

**Choice.** 3. A transaction is always planned and applied on one partition, at one instant, by the
code that a one-partition cluster would use. What follows from that:

- Nothing is prepared, so nothing is in doubt, and nothing is undone. A worker that dies while its
  commit waits for a row simply loses its lease.
- A conflict costs the younger transaction a row, which it asks for again. It never aborts.
- A node exists exactly once: at home, on loan, or in a parcel. A snapshot adds those up.
- A file is usually still on loan when the next task reads it: three records for the write and all reads.
- Moves cannot make loops, because both paths are resolved from the root in the same instant.

**The price.** While a borrower is down, so are the rows that it holds, though their home is up. Idle
loans go back after two seconds (shared directories after thirty) to keep that small. A listing must ask
about names that are away. And a transaction is planned in one piece, so one with a million writes
holds its partition for that long.

**Hot directories.** Moving a busy directory's rows would race with their loans. So none move: the names
in use stay, listed by hash, and all new ones are placed by hash.

**A wrong guess.** We took a loan for cheap enough. That held for the night, but jobs that read nearly all their files from other partitions
[ran at under half its rate](other-shapes.md).

## How it works in format 12

A parked transaction has a *timestamp*, and a *lock request* on each row that it missed. When two want one row, the older takes it from the younger, and the younger waits for the older.
This is *wound-wait* (Rosenkrantz, Stearns and Lewis, 1978), so there is no deadlock. Here a wounded transaction need not abort, since it has written nothing yet.
The rows come to the transaction, so no transaction is ever half done. While a recall waits for a holder that seems down, readers overtake the writer.
The home tells those who wait that the name is [*held up*](../crates/os/files/src/sharing/held_up.rs). A transaction that waits for a partition that is down lets go of its other names,
and a client's call then *expires*: it is refused for good, and a caller that still waits makes it anew.

Every path begins in the root, whose home is partition 1. So the partition that made a directory [at the top](../crates/os/files/src/sharing/top.rs) keeps a *standing* loan of its name.
While the home seems down, it gives *second-hand* copies to those who ask, and neither changes the name nor returns its loan until they are back.

A task's input mostly needs no loan. Its partition sends the rest of the path on a [*walk*](../crates/os/files/src/sharing/walks.rs) from home to home, and the task keeps the *trail* of inodes that comes back.
Each home sets that partition's [*reader bit*](../crates/os/files/src/sharing/readers.rs) on the names that were passed, and changes none of them until the partition has given up its trails. Bits expire together after some seconds, and a longer task walks again as it commits.
A file that its reader has declared it will move or delete comes as an exclusive loan.
And where many tasks wait for one new file, its name is *lent ahead*, with the news that its writer is done.

However a name is at hand, it changes by [one path](../crates/os/files/src/tables/names.rs), which also keeps the path cache true.
