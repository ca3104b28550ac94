# A worker's tasks are chained through their own rows

**Problem.** `tasks where worker = …` found running tasks by their leases, and all others by a pass over the job: 189 ms
with 40M stored, against 12 ms for a running one. At first we left it so, since task numbers do not follow the order of dispatch, and so no range of pages can stand in for an index.
An index is paid for by every task, in memory and a write, and every page that it changes is [sent to the followers](patches.md).

**Options**, weighed by reasoning. Only the last was built.

1. *A tree keyed by (worker, task).* Exact, and 16 bytes a task. Each lease inserts into a cold leaf, and each patch has a
   leaf or more for every worker that was busy.
2. *A list that only grows*, with a link for each lease. Its pages are written once. But it takes 8 bytes a lease, also for
   each step of a collector, and a second pointer for every 64 tasks in each freeze.
3. *A chain of the tasks that are done.* Their workers never change. But it costs a search at each commit, and every other way
   for a lease to end must keep a second index.
4. *A chain made at a task's first lease.* The link fits in the row's padding, and the row is being changed anyway. Finding the
   chain's end takes the place of the search that asked whether the job knew the worker. A task whose later lease goes to another
   worker is also put in a tree like that of 1, which stays small.

**Choice.** 4. It is all in one function, and goes with its job's part. The price is that a lookup also reads the tasks that a
worker began and another took over. Names lead to workers through two small trees, which `workers` and `leases` use too.

**Measured** on a machine that other work kept at a load average of 80 to 120, by `cargo bench -p tablestack-kernel -- night 1000000`.
Patches were weighed by a few more lines there, which made one for each simulated second.

| for each task | before | after |
| --- | --- | --- |
| µs, in turn | 17.0, 13.6, 13.1, 13.1, 13.3 | 14.0, 15.4, 13.0, 13.3, 14.4 |
| instructions of the whole benchmark, by cachegrind, at 100,000 tasks | 85,716 | 85,872 |
| bytes of its row | 112 | 112 |
| bytes of patches | 140.7 | 145.6 |
| the same, if it only sleeps | 20.5 | 23.7 |

The times differ by less than their noise; the 156 instructions are 0.4% of [the kernel's](kernel-cost.md). Workers never move in that
benchmark. Where they do, a partition has more chains, and a patch has up to 16 bytes for each.

With 5M tasks stored, on the same busy machine, `bench --shape independent` gave these medians of 11 queries, in one run each:

| | one task | one worker's tasks | count by state, which reads all |
| --- | --- | --- | --- |
| 2,000 workers | 22 ms | 28 ms | 280 ms |
| 4 workers | 19 ms | 73 ms | 275 ms |

The simulator compares every chain with a pass over the rows, on replicas that were patched, restored or forced.
