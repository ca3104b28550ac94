# SQL: what a query may allocate inside a store

**Problem.** `select distinct id … order by id limit 9999999999999999` aborted two stores of three. [The list of what a store runs](sql-runners.md) named operators
and functions, but not their options, and a grouping with a limit makes room for ten times that limit without asking the pool. Reading then found more that nothing counted:
the batches that scans hold, the rows that a filter gathers, the answers to questions, and each fragment itself. Batches were bounded in rows, and not in bytes.

**Options**, weighed by reasoning.

1. *Run nothing in a store but scans.* A count by state would send every row.
2. *Run fragments in a process beside the store.* Images are in the store's memory, so every row would be copied.
3. *Bound the options too, and count all that waits.*

**Choice.** 3. A fragment is operators that keep nothing, and at most one above them that keeps rows and counts them, with a limit of at most 10,000 if it has one. The grouping
with a limit is off everywhere, since it would end a runner too. Regular expressions and percentiles have left the stores. Text is worked on and sent a megabyte at a time, and a filter passes rows on at once.
A fragment, the batch in its scan's hands and each answer on its way out are counted against `--sql-memory`.

What a thread is making at the moment is not counted: one batch of 8,192 rows, or the answer to one question. The number of threads bounds how many of those there are.

**Measured.** After the query with a limit of 200,000,000 the stores' peaks were 148, 158 and 136 MiB, from 146, 135 and 136. Only the limit was seen to kill a store:
the test with many scans of wide rows passes on the old code too, at a size that a test may have.

## The rules in detail

- **Joins.** A join of tables on equalities reads them several times if one side outgrows a quarter of `--sql-memory`. Other joins, sorts and groups must fit.
- **Sessions.** Each session is a process, so a query cannot crash a store. If the sessions together use more than `--sql-memory`, beyond 64 MiB each, the store kills the largest.
  A session that computes for two seconds after a cancellation or timeout ends itself. The client gets a `FATAL` error, and must connect again.
- **Memory in a store.** Work in a store has a second allowance of `--sql-memory`, and 64 MiB more for queries that need at most 256 KiB. By default, that allowance is at most a quarter of `--memory-limit`. Not counted are each thread's current batch,
  what a view collects before its scan, and two portions of [evicted rows](../docs/disks.md#rows-beyond-memory) for each scan (4 to 64 MiB each).
- **Snapshots.** A snapshot keeps every page that changes later. A store beyond three quarters of `--memory-limit` gives a snapshot up once the store has grown by a quarter of the room that it had,
  and by more than the snapshot's share of `--sql-memory`. In the last sixteenth of the limit, a transaction that is idle for half a second loses its snapshot and cursors.
- **Files.** Queries may hold a quarter of the files that a store may open. A quarter of that share is kept for admins.
