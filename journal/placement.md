# Where a task goes

> Since then, a task [follows its names](following-names.md) before its group and its neighbours, and a partition that is behind [gets less](sparing.md). The table is from before both.

**Problem.** Mail, dependencies and names are cheapest within a partition, but a partition is one thread,
and samples differ a thousandfold in size. The submitter must choose as it streams, in any order of lines,
and choose alike when it resumes. `crates/jobfile/src/placement` has the rules.

**Measured** with the `survey` example, on 2M tasks and 16 partitions. Each cell has the share of messages
that cross partitions, and then the busiest partition's load over the mean, averaged over stretches of
131,072 tasks. Both follow from the file alone, so the machine's load does not matter. The night sends
6.25% of its messages to collectors, so about 6% is the floor. The first four files have the same lines.
The *bound* is how many tasks of a group stay together.
All blocks then had 4,096 lines, and only a task's first prerequisite was tried as its neighbour.

| option | night | reversed | stage by stage | shuffled | one group | chains |
| --- | --- | --- | --- | --- | --- | --- |
| hash of the group | 8.0%, 2.41 | 5.8%, 2.54 | 21.5%, 1.39 | 15.4%, 1.17 | 10.6%, 15.81 | |
| bound of 512 | 15.3%, 1.04 | 16.3%, 1.04 | 23.8%, 1.18 | 27.1%, 1.02 | 19.0%, 1.00 | 0.0%, 1.10 |
| **bound of 2,048** | 11.5%, 1.17 | 10.2%, 1.17 | 22.2%, 1.31 | 17.6%, 1.02 | 19.0%, 1.00 | 0.0%, 1.10 |
| bound of 4,096 | 9.7%, 1.30 | 8.0%, 1.29 | 20.5%, 1.42 | 14.1%, 1.02 | 19.0%, 1.00 | 0.0%, 1.10 |
| bound of 8,192 | 8.1%, 1.62 | 6.7%, 1.45 | 18.8%, 1.69 | 11.7%, 1.03 | 18.9%, 1.00 | 0.0%, 1.10 |
| 2,048, joining no neighbour | 14.5%, 1.16 | 10.0%, 1.18 | 75.8%, 1.03 | 87.0%, 1.02 | 32.5%, 1.00 | 6.2%, 1.00 |
| 2,048, never overloaded | 11.5%, 1.17 | 10.2%, 1.17 | 18.0%, 1.74 | 17.6%, 1.02 | 19.0%, 1.00 | 0.0%, 1.10 |

**Choice.** A bound of 2,048, with both other rules. Beyond it, balance gets worse faster than locality
gets better. Joining a neighbour is what makes the order of lines matter little, and it made a lookahead
of several blocks unnecessary. The check for overload matters only when a group's size is unknown as its
home is chosen, as in a file written stage by stage. The bound was chosen on these figures, not on timed
runs, and the survey does not count names that cross.

**What failed.** At first a run was 32 tasks that had no neighbour to join. In a file of chains those are
32 heads, so 32 whole chains went to one partition: 1.38, and 3.91 without the check for overload. Now
followers count toward the run.

**By reasoning alone.** A task that several groups mention before its own line is dealt out in turn.
Joining its first sender would put all of the night's collectors on the first sample's partition.

**Speed.** On a busy 32-core machine, the survey planned 5M night tasks at 1.7M a second, in 400 MB,
and 40M in 2.3 GB.
Parsing is parallel; one thread looks each name up once a block, checks the graph and fills the chunks.

## Groups that mislead

Groups that say nothing true about a job [cost half the rate](other-shapes.md), since 94 to 97% of mail crossed. Ignoring all groups would cost the night (19% of its mail would cross, where 13% did).
Ignoring those that the graph cuts across would harm jobs whose groups own directories and exchange mail. So groups are dropped
only in a block where neither edges nor directories stay within them. With every task its own group, that went from 0.4 to 0.98 of the night.
Only that rule was built (`5beb5be`).

## How it works in format 12

The submitter gives each task a partition and a number before it sends any task that mentions it, so nothing is
looked up by name later. It reads ahead to the task's own line if that is within reach. A group's first 2,048 tasks share a partition. Other tasks go where the name of their first output will be, or else
join a neighbour in the graph. The file is submitted in blocks of lines, and a partition that is behind with its work is *spared* the tasks of the next ones.
A small or slow job [uses](../crates/client/src/submit/breadth.rs) only a few partitions. Both choices are saved with each block's hash, so a resumed submission places every task as the first one did.

Wide fan-outs are spread.
A group may be most of its job. Groups are ignored where thousands of ties between nearby lines cut across them, unless their tasks share directories.

In a regular file, a block that names many later tasks [waits for their lines](looking-ahead.md). Looking ahead takes up to about 1.2 GB of the submitter's memory.
