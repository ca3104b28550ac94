# Names across partitions: borrow the row, instead of two-phase commit

> Since then, a task's inputs are mostly [copied, not borrowed](copies-and-seals.md), new files are [lent ahead](lending-ahead.md), and a very large transaction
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
