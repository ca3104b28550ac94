# A heavy job uses few partitions, and a task waits for the worker that has its inputs

> Since then, [a task is passed for three seconds at most](bugs/passed-task-starves.md).

**Problem.** On 24 machines the bytes run sent 1.63 bytes for each byte written, where the floor is 1.25, and read 71% of its large inputs locally. Tasks held 65% of the slots' time while others waited for seconds.
On 16 partitions a job of 80,000 tasks has one or two workers at each. Its groups differ by thousands of tasks, so the partitions run dry at different times. Their workers then leave their files behind, and read those of others.

The figures below are single runs of `bench/wire-bytes`: 12 machines in six zones, links of 400 Mbit/s, caches of 64 MiB, folders in memory, a host with a load of 80 to 100, and 24,000 tasks with a fifth of their true sizes.
`bytes` is the shape of `generate`, and the others are of `bench/bulky-jobs`. All were verified. The links allow about 8 s at 1.25 bytes for each.

## Few partitions

| before any change | seconds | sent for each byte | near: all; middle | store ms a task |
| --- | --- | --- | --- | --- |
| `bytes`, on a cluster of 16 partitions | 16.5 | 1.77 | 0.60; 0.68 | 1.45 |
| of 8 | 15.8 | 1.70 | 0.67; 0.76 | 1.12 |
| of 3 | 14.2 | 1.62 | 0.68; 0.66 | 0.46 |
| `tree`, of 8 | 12.9 | 1.63 | 0.71; 0.97 | 0.79 |
| `render`, of 8 | 16.5 | 1.96 | 0.85; 0.91 | 0.88 |
| `shuffle`, of 8 | 14.9 | 1.95 | 0.67; 0.84 | 1.12 |

The last third loses most of the locality. [A job already used fewer partitions](partitions-in-use.md) once its rate was known, but a job of this size is all placed within 0.1 s.
So the submitter now bounds the rate by the lines: a worker writes at most 500 MB, or runs 2,500 programs, in a second. It counts the workers only if a task takes over 0.1 ms by that measure, and waits 250 ms for the count at most.

| with vacating, on a cluster of 16 partitions | seconds | sent for each byte | near | store ms a task |
| --- | --- | --- | --- | --- |
| `bytes`, on all | 18.2 | 1.88 | 0.53 | 1.55 |
| on 3 | 13.0, 12.9 | 1.52, 1.55 | 0.84, 0.82 | 0.77, 0.70 |
| `tree`, on all | 16.2 | 2.02 | 0.31 | 1.22 |
| on 3 | 11.8 | 1.53 | 0.81 | 0.66 |

These files are a fifth of the size, so the three partitions were forced. At 750 kB, 24 workers get three or six, and 480 get over forty.

**Vacating alone made it worse** where partitions outnumber workers, 18.2 s for 16.5 in one pair of runs. The likely cause is that queues empty sooner, so that workers count as spare and move more.

**The price.** A program's outputs are not known, so a job of programs is narrowed only by their count. Workers that join after a job is placed find it on few partitions, which is a limit only beyond some 40,000 tasks a second.
A job with a rival, or with `--rate`, is placed as before, though a submitter learns of a rival only from its first chunks' answers.

| not built | why |
| --- | --- |
| A worker that has moved keeps taking near tasks from its last partition | A session that drains grants no lease, and the counts of slots rest on that |
| A half busy worker is not spare | [It was tried](locality.md), and makes tasks wait beside free slots |

## Passing

With several workers at a partition, the first task of the queue went to whichever had room, unless the near one's reserve could take a few more.
Now it stays in its place, and the worker with room gets a later task. If a dispatch runs out of those, or has passed 128, it goes back and gives out the tasks with the least to gain.
Sizes are heavy-tailed, so those carry few of the bytes. No slot idles for this, and it needs no timer and no stored state.

A deeper reserve for near tasks was the other option. The worker would return them after 400 ms, and a returned task cannot be reserved again.

**A wrong turn.** Passing first seemed to lower the near share, from 0.68 to 0.43. But two thirds of the bytes were read on their writer's machine, so the partition's count was wrong: [some workers had no machine's name](bugs/first-stay-has-no-machine.md). That bug is in the runs above too, for workers that had not moved.

**By itself**, in the simulator: 400 scatters of 12 equal files on eight machines and one partition read 29% locally in format 14, which has no passing, and 53% in format 15.
Equal sizes are the worst case. A longer reach than 128 should do better with so many workers, and was not tried.

| all changes, a debug build that also has batched saves; 3 partitions | seconds | sent for each byte: all; middle | near: all; middle |
| --- | --- | --- | --- |
| `bytes` | 12.7 | 1.48; 1.37 | 0.88; 0.94 |
| `tree` | 11.7 | 1.49; 1.35 | 0.85; 0.92 |
| `render` | 15.9 | 1.89; 2.10 | 0.88; 0.90 |
| `shuffle` | 13.7 | 1.94; 1.87 | 0.67; 0.70 |

The last two have hardly gained. At a fifth of their sizes, many of their files are small enough for plain copies, and a reducer must fetch most of its inputs wherever it runs.

## The tail, which is not mended

`bytes` on three partitions kept its full rate until 10.5 s of 12.9, and so lost about 1.6 s at the end. The last tasks were the `report` and `publish` of samples at the end of the file, and one that gathered a large sample's calls.
That is the depth of a pipeline: eight stages of about 200 ms, which begin when the last root starts. To start the roots earlier, a queue would need another order than the file's. Taking from its back does not do that, since a root's successors then come first.

## On real machines

These are single runs of `generate bytes`, 80,000 tasks on 24 machines, before passing and the fix of the machines' names. They also have batched saves and a cheaper holder, so they show no change by itself.

| | seconds | sent for each byte | near | a task holds its slots, median | idle |
| --- | --- | --- | --- | --- | --- |
| `e2210dd9` | 31.0 | 1.70 | 66% | 287 ms | 19% |
| with vacating, few partitions and threads for transfers | 30.9 | 1.59 | 76% | 156 ms | 30% |
| a later build, with further work on saving | 23.3 | 1.57 | 78% | 136 ms | 30% |

**Slots are no longer the limit, yet the machines still idle for 30% of the time.** The median task is leased 35 ms after it is ready, so there is often no backlog. The guess is that large samples wait at their gathers for files of hundreds of MB,
which share their writer's link with a hundred small tasks. That was not measured.
