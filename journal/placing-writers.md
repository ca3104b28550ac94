# A task is placed where its first output will be

> Since then, the planner [looks ahead](looking-ahead.md) to a task's own line, and in a large job [all of a task's names count](following-names.md).

**Problem.** With [copies](copies-and-seals.md), reading a name on another partition was cheap, but making one there still cost a loan. So a task should sit with its outputs
rather than its inputs.

**Options**, all built. The figures are counts, and follow from the job file; a *record* is what one partition sends another.

1. *By group, and then by a neighbour in the graph,* which usually wrote its inputs. The loser is `b83ddc0`.
2. *By the directory of its first output, for 2,048 writers;* in a directory that has spread, by the name's hash. `cbcdddb`.
3. *The same, for 512 writers.* Chosen (`3b6a57f`), since it sends as few records, and leaves the night nearly as even as it was.

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| night of 2M: messages that cross; the busiest partition over the mean | 11.5%; 1.17 | 7.6%; 1.25 | 9.3%; 1.19 |
| records a task in `stencil` | 9.8 | 2.8 | 2.8 |
| in `map-reduce` | 11.3 | 7.9 | 7.9 |
| in `publish-by-rename`, whose two names have one hash | 4.7 | 0.03 | 0.04 |

The time that this saves was measured only [together with copies](copies-and-seals.md).

**What it does not reach.** In `foreign-reads` the writes are still foreign. A task is placed
when a sender first mentions it, 100,000 lines before its own line tells its group or its outputs. That is still so, and its two new names
still cost two loans. A task could be moved when it is defined, leaving a row that forwards its mail. That was not built.
