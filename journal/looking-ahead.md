# The planner looks ahead to a task's own line

**Problem.** A chunk has the address of every task that it names, so a task was placed by whoever first mentioned it. In `foreign-reads` that is 100,000 lines before
its own line [tells its outputs](placing-writers.md), and 84% of the files were then made in another partition's directory.

**Options.**

- *Two passes over the file.* It reaches any distance. But a pipe has no second pass, and a block's plan would depend on lines whose hashes are not pinned yet. Not built.
- *Move a task when it is defined, and forward its mail.* It costs the stores a row and a hop for most messages. Not built.
- *Always read a fixed distance ahead.* The night would pay in memory, and in [stale advice](sparing.md), for nothing. Not built.
- *Hold a block only while more than an eighth of its names have no place.* Chosen. Tasks are placed as their lines are read, and only the making of chunks waits.

What is held is pinned already, so a resumed submission holds and places alike. At first pipes were held too, and a slow writer's full blocks were then not saved, which a test caught.
Now each pin says whether its block may wait, so a submission from a file can still be resumed from a pipe.
Once 1 GiB is held, all is let go, and nothing is held again: such a file is placed as before. While more than 16 blocks are held, no partition is spared.

**Measured** with the `survey` example, on 1M tasks (the night: 2M) and 16 partitions. Each cell has the figure without, and then with, looking ahead. All but the memory follow from the file. The first 1,024 lines were then never held.
A write *crosses* if its directory's first writer is on another partition.

| | messages that cross, % | edges, % | writes, % | the busiest partition over the mean | peak memory, MB |
| --- | --- | --- | --- | --- | --- |
| night | 9.3, 9.2 | 11.0, 11.0 | 4.6, 4.5 | 1.19, 1.19 | 460, 480 |
| `backwards` | 6.3, 6.3 | 11.1, 11.1 | 0.2, 0.2 | 1.13, 1.13 | 500, 500 |
| `long-names` | 8.9, 8.8 | 11.1, 11.1 | 3.6, 3.6 | 1.20, 1.19 | 590, 580 |
| `by-stage` | 22.3, **11.2** | 15.0, 13.0 | 20.2, **6.2** | 1.29, 1.32 | 430, 680 |
| `shuffled` | 15.0, 11.9 | 11.5, 13.5 | 10.5, 6.9 | 1.03, 1.02 | 520, 1,150 |
| `foreign-reads` | 66.6, **90.8** | | 84.2, **2.9** | 1.08, 1.02 | 280, 430 |
| `stage-directories` | 66.4, **92.7** | | its directories spread, which the survey does not model | 1.04, 1.02 | 290, 400 |
| `many-collectors` | 90.5, 93.1 | | 93.6, 93.9 | 1.00, 1.01 | 250, 820 |

The kernel's benchmark counts what the partitions then send each other (400,000 tasks, `HOP_MS=10`). Its times, on a shared machine, were too noisy to quote.

| | `by-stage` | `shuffled` | `foreign-reads` | `stage-directories` |
| --- | --- | --- | --- | --- |
| partition messages a task | 2.48, **0.94** | 1.31, **1.03** | 12.0, **7.6** | 12.3, **10.8** |
| most loans at a time, in thousands | 103, 31 | 50, 42 | 216, 13 | 214, 53 |

**What it costs.** In the layered shapes a task no longer sits with one of its three senders, so a quarter more of its mail and reads cross, in exchange for its writes.
`many-collectors` is held to its end and gains nothing. The worst stretch of `by-stage` is less even: 1.67, where it was 1.41.

**What it does not reach.** About 1.4M lines. `foreign-reads` has layers of a tenth of its tasks, so beyond 14M tasks it is placed by first mention again.
