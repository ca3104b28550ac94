# SQL: each session is a process

**Problem.** DataFusion's limit on memory counts the rows that sorts, joins and aggregates keep. It does not see one huge
value (`repeat`, nested `replace`, a recursive query that doubles a string), nor a window's rows. And the planner folds
constants without ever yielding, so no timeout reaches it. Both ran inside a store, whose death costs an election.

**Options**, weighed by reasoning.

1. *Leave out or wrap each function that grows.* We had begun so, with three. But `||`, casts and joins grow values too,
   and each release of DataFusion may add another way.
2. *Count in the allocator.* It sees everything, and can do nothing: a refused allocation aborts, and an allocator may not unwind.
3. *One process for all of a store's SQL.* One bad query would end every session.
4. *A process for each session*, as PostgreSQL has.

**Choice.** 4. The store keeps the login and passes bytes on. It reads its runners' resident memory every 20 ms, and kills
the largest; `RLIMIT_DATA` would count the allocator's reservations, and knows no sum over processes. A runner whose statement
is overdue ends itself, after two seconds of *processor* time, so that a loaded machine kills nobody.

The part of a plan that runs on the rows must stay in the store. So there the list is turned round: only operators that are
known to be cheap go, and the rest is sent rows. A function that we have never heard of is then slow, and not dangerous.

A replica keeps only 32 images, so sessions must go on sharing epochs. The store therefore opens them for its runners, which
also releases the epoch of one that was killed.

**Measured** in release builds before and after, side by side and in turn, on a machine at a load average near 100, with
three stores, 2,000 workers and 300,000 tasks. Each is the median of 101 queries.

| | before | after |
| --- | --- | --- |
| one task, by job and id | 10.6 ms | 11.5 ms |
| capacity against leases | 22.0 ms | 22.6 ms |
| count by state | 56.2 ms | 56.2 ms |

With the limit at 1 GiB, two runaway queries were killed at 1.00 and 1.01 GiB, after about two seconds.

**What we had missed.** Parsing 8,000 `union`s takes over 70 MB, before the limit on a statement's parts was looked at.
Nobody had noticed until real memory was counted. That limit is now taken on the tokens too.

**A runner that weighed as much as its store.** One small query of 22 at once had failed for want of memory. `posix_spawn` lends
the child its parent's memory, and Linux wakes the parent just before it gives the child its own. Weighed in that moment, a runner was
as large as its store, and was killed. A loop in C saw this in 2 of 9,000 spawns. On a busy machine, a store of 175 MB with
`--sql-memory=16M` that was asked 22 queries at a time killed 3 runners in ten minutes. A runner is now weighed only once it has spoken.

Reading on showed two more ways to be blamed for another. A session could be given a runner that still had the last one's memory;
such a runner is no longer kept. And once the fragments' limit was reached, the next to ask was refused, however little it asked.
Waiting for room could deadlock queries that each hold a part, so the small have a reserve instead.
