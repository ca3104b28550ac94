# Less of a job for partitions that are behind

**Problem.** Every partition got an even share of a job, so a night lasted as long as its slowest store needed. On [16 machines](separate-machines.md) the last third of the time ran at a sixth of the rate.
But a task's place is part of other tasks' rows, and a resumed submission must choose every place alike.

**Options.**

1. *Move leadership sooner.* A leader does about three quarters of a partition's work. Handing over at twice an heir's delay, not three times, gave 265,000 tasks a second against 250,000, one run each.
   A store's delay does not show a thin link, and the heirs are the next to be slow.
2. *Move tasks.* Every reference to one would need forwarding. Not built.
3. *Let the submitter choose by the backlogs, and save its choice.* Chosen.

**Choice.** A job file is submitted in *blocks* of lines, and the hash of each is first saved, or *pinned*, on the map partition.
A partition is *spared* a block, and gets none of its new tasks, if it has a quarter more unfinished tasks than the median one, and a block more. Who is spared is pinned with the block's hash, and
the first pin wins. So a block is placed only after it is pinned, and two submitters of one file cannot disagree. A spared partition is charged its share as if it had got it, or it would be the lightest afterwards, and get it all back.

It works only while the submitter stays just ahead of the workers, as `run` does. Each job used to keep 1,024 ready tasks on each partition, which for twelve jobs was all their tasks. Now they share that number.

**Measured.** 18M tasks as twelve jobs, one run each: 371,211 tasks a second, against 314,906 with nobody spared. The tail fell from 18 s to 6.

**The price.** Tasks are placed on the submitter's main thread, where they had one of their own; what that costs a single large job was not measured. A fast store ends up holding more. A file that is
submitted all at once, as by `submit`, gains nothing.

**What failed.** A paced submitter heard a backlog only in the answer to a chunk, so a spared partition could stay spared: in two nights on sixteen stores, healthy partitions recorded nothing for 3.4, 3.9 and 25.6 s. It now asks those (`404d8b5`), and in [two such nights since](runs/separate-machines.md#faults-at-150000-tasks-a-second) no healthy partition was idle for 0.6 s.
In the simulator, three paced jobs of independent tasks ran on eight partitions, through one power cut, twice each way. Without the asking, the partition that did least had done 1,022 and 1,037 tasks after 29 s,
where the mean was 1,730; with it, 1,610 and 1,671. Small nights told nothing: one whole group keeps a partition from its next for seconds, spared or not.

## A partition that is down

This came earlier (`525ae0d`), and rests on reasoning. A plan must not depend on the cluster's health, or it could not be resumed. So only a new job leaves
the partition out, and a running submitter holds its chunks, up to a bound, and feeds the others.
