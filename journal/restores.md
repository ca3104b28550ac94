# A restore under running workers

**Problem.** A restored partition hands out numbers again that a worker already knows. The worker takes a new
ticket for a repeat, so its task hangs, and a report for an old ticket becomes the result of whichever task has that
ticket now. Tests showed both. Its cache also named a large file's blocks by an inode, which can be given out again, and a test then read the undone bytes.

**Options.** This choice rests on reasoning.

1. *Close grants that were silent for long, by the log's clock.* A worker keeps a grant for 35 s at most, and
   a stall of 10 s must rerun nothing. So this misses just the quick restores, which are the dangerous ones.
2. *Leap, as [forcing](forcing.md) does.* A store cannot tell a restore from a restart, so every start would leap,
   and reports that were answered and then undone would still be waited for.
3. *Let an exchange show its history.*

**Choice.** 3. A grant counts its renewals, each answer is that count, and the next exchange repeats it. Answers follow
commits, so no failover can make a partition count fewer. One that does refuses the exchange, and the grant expires; the
worker stops its tasks and is reborn. It costs a number each way, and one more lookup of the grant. The cache's key has the time at which the file was linked.

**Limits.** A grant that got orders in the undone history, but never an answer, shows nothing. For that, the stores or the link must
have stopped within its first round trip. Mounts and clients have no such check, so the runbook still stops everything.
A closed grant whose worker's row has been forgotten, as after a jump of the clock, also passes for undone. That costs a rebirth, and no task.
