# A new file's name is lent ahead to where many tasks wait for it

> Since then, [the directories above the file travel ahead too](directories-ahead.md).

**Problem.** At two thirds of the top rate, ready to started was over 100 ms at p99. A query by stage showed that 97% of
the tasks that waited over 50 ms were one kind: the thousands that a single task wakes, all over the cluster, and that all read its one file.
The news took one hop, and the name two more, or four if the writer had itself borrowed it.

**Options.** Borrowing a task's inputs before it is ready cannot work: the name does not exist yet, and a loan of its absence would hold up the
writer instead. Lending every new file to wherever its writer sends mail would waste a loan on most messages to collectors. So a
writer lends its files ahead only to partitions where at least three tasks wait for it, and at least one for each file.
If it is not the name's home, it returns the name at once and asks the home to lend it, which makes two hops of five.

**Measured**, in ms, for that stage. 600,000 tasks paced at 35,000 a second on one 8-core machine, whose host took a varying share:

| | p90, each run | p99 of the whole job |
| --- | --- | --- |
| no lending ahead | 67, 65 | 98, 86 |
| from the home only | 29, 37, 42 | 41, 66, 82 |
| and by way of the home | 48, 16 | 66, 31 |

The first step is clear. The second is within the noise, and was kept on the count of hops.

At full size, with 3M tasks on 32 cores and one run each, the p99 went from 59 to 31 ms at 100,000 tasks a second, and from 90 to 86 at 140,000 (`93971a1` against `06f9e33`,
with all other changes between them). [What is left](ready-to-started.md) is the disk's.

**What failed.** A file that was lent ahead to a partition that was down could not be changed until that came back. Nothing is lent ahead along a stalled stream now (`370c3c6`).
