# A task goes where most of its names are

**Problem.** Jobs whose groups cut across their directories cost the stores three to five times what the night does. [Handles](handles.md) were to make foreign names cheap, and gained under a tenth.
So we counted what a task causes, in the kernel's benchmark: 300,000 tasks, 16 partitions, `HOP_MS=10`, at a load of 190.

| a task | kernel µs | bytes of calls | of deltas | remote messages | of those: walks and answers | loans, recalls, returns | intents | the least that its graph allows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `night` | 17 | 806 | 132 | 0.7 | 0.1 | 0.3 | 0.1 | 0.2, to the collectors |
| `skewed-shuffle` | 38 | 964 | 148 | 10.8 | 7.4 | 0.3 | 0 | 9.4: an edge, a walk and an answer for each foreign file |
| `all-to-all` | 153 | 4,319 | 190 | 26.3 | 15.0 | 6.8 | 0.3 | none, for a query that fits a partition |
| `overwriting` | 77 | 1,146 | 125 | 22.0 | 4.2 | 14.9 | 1.0 | 0.3, at the blocks' borders |
| `work-slots` | 35 | 760 | 76 | 3.3 | 1.6 | 1.2 | 0 | about 1, for the reports |
| `monorepo` | 115 | 1,669 | 261 | 17.2 | 8.9 | 5.2 | 0 | about 12 |
| `sky-survey` | 33 | 867 | 116 | 5.9 | 1.0 | 3.3 | 0.5 | about 4 |

The last column is reckoned by hand. There are two kinds of slow shape. A random graph is near its least already, and can only [do the same more cheaply](planning-once.md). The others cross partitions only because the group outranked the names.

**Choice.** In a job of 4,096 tasks or more, every name that a task reads, makes or removes counts for the partition on which the submitter expects it. [`by_names.rs`](../crates/jobfile/src/placement/by_names.rs) has the rule.
Programs count as `sim` tasks do. Functions are not placed by the submitter, and gain nothing. The stores do not know of it, so a wrong guess costs only messages.
The choice is pinned with each block, as `Advice::follows_names`. So a submission from format 13 resumes with its old places, and the old rule stays for it and for small jobs.

**Counted.** Remote messages a task, for 120,000 tasks. They follow from the file alone. These seeds and the next table's are the ones that the rule was fitted on.

| | before | after | | before | after |
| --- | --- | --- | --- | --- | --- |
| `overwriting` | 20.2 | 0.35 | `night` | 0.74 | 0.75 |
| `renames` | 3.8 | 0.63 | `ungrouped`; `wrong-groups` | 1.7; 1.8 | 1.3; 1.3 |
| `work-slots` | 3.3 | 1.6 | `skewed-shuffle`; `monorepo` | 10.5; 17.4 | 10.0; 16.9 |
| `all-to-all` | 21.5 | 14.2 | `sky-survey`; `studio` | 4.7; 11.8 | 4.8; 12.0 |
| shuffles of 32 by 32, a directory for each writer | 67 | 0.65 | `buckets`; `object-store` | 11.1; 15.8 | 9.4; 13.4 |
| the same, for each reader, who deletes | 159 | 6.3 | `sample-references` | 5.1 | **5.8** |
| shuffles of 8,000 by 8,000, 16 files a task | 28.5 | 28.3 | `barriers`; `publish-by-rename` | 2.6; 0.34 | **2.8; 0.45** |

Twenty other shapes changed by -25 to +3%. The shuffles of 32 and of 8,000 came from a throwaway script, and were not used in fitting.
**The price** is balance. The busiest partition may be 2,048 tasks ahead, as with groups, and now is in jobs that have none: 1.44 times the mean in so short an `ungrouped`, against 1.09. The submitter keeps a table of 20 MB.

**On a quiet machine** of 32 cores, `ef09bce7`, which behaves as `ddf19c2d`, ran in turn with this change, [the next](planning-once.md) and all others since. Each cell has three verified runs on tmpfs, with a new seed and no reruns.

| | thousand tasks a second: before | after | medians: times before; of the night | store µs a task: before | after |
| --- | --- | --- | --- | --- | --- |
| `night`, 1.2M | 218, 269, 227 | 252, 230, 235 | 1.04 | 82, 62, 76 | 64, 72, 71 |
| `overwriting`, 500,000 | 55, 76, 60 | 133, 132, 127 | 2.2; 0.56 | 322, 239, 299 | 90, 99, 97 |
| `skewed-shuffle`, 600,000 | 108, 102, 95 | 130, 119, 100 | 1.16; 0.51 | 154, 166, 185 | 141, 158, 179 |
| `all-to-all`, 300,000 | 53, 61, 50 | 72, 56, 59 | **1.12; 0.25** | 333, 296, 358 | 223, 274, 270 |
| scattered deletions, 300,000 | 62, 58, 50 | 68, 57, 54 | **0.99; 0.24** | 265, 295, 310 | 242, 291, 308 |

**The last two miss the target**, and `skewed-shuffle` meets it only in the median. `overwriting` is twenty tasks deep, so its sleeps now probably set its rate. The submitter's time rose by a third or more in the last four.
The two that miss kept only about 20 of the 32 cores busy, and their rates swung between 20,000 and 120,000 from second to second. A task cost the stores about a third more there than on eight saturated cores.
So they probably wait, and pay for small entries. That was not traced. The suspects are the partition that is the home of a stage's directory, the bounds on tasks that fetch (`fetches_enough`), and the submitter's window with lines of 1 to 2 kB.

**What failed**, in the order in which it was tried.

| rule | what went wrong | cure |
| --- | --- | --- |
| The plain majority of names | One foreign input moved a task, and its new directory with it: a job of scattered deletions went from 10.9 to 14.1 | A task that makes a directory needs most of its weight there |
| A lead that grows with the job, so that small jobs spread | The first writers of a directory were scattered. Any of them may commit first, so the guess of its home was wrong for good | A flag for small jobs; and a directory whose writers are mostly elsewhere draws nobody |
| A drawn task sets its group's home | In `backwards` each sample's first line moves it to `/done`, so all samples met there: 0.65 to 1.9 | Only if it makes a directory |
| Any read joins a clan | At the border of two stages, chance tied a whole block together | Three files, and most of its inputs |
| The group counts for a fixed amount | `sky-survey` went from 4.7 to 7.2. A name that a task borrows stays at hand for the next of its group | The group counts by the task's ties to it |

**Left.** A shuffle that is larger than a block, or whose writers all come before all readers, finds no clan. The directories above a new one, and moved directories, do not count.
