# Release 0.3 on separate machines

**The questions**, written before the runs. One machine cannot answer them, since its nodes share cores, a disk and the loopback.

1. Does the bad night hold on a thousand nodes for its full ten minutes, with a verdict, now that a stripe leaves out a failing zone?
2. On 64 machines, do the true bytes reach their targets against `ddf19c2d`, for a fair night and for a shuffle?
3. On sixteen stores, is the night still slower than at `ddf19c2d`?

**Method.** The machines are virtual. Their network is a tunnel that runs on their cores, and their processors differ by up to two to one. Every cluster had fsync and TLS, and was fresh.
*Before* is `ddf19c2d`. The builds ran in turn on the same job files, the old one first, and with the same optimization. Linux's counters give the bytes sent, of all machines, and each process's CPU time.

## The true bytes

The build was `1767be6f`. 64 machines of 4 cores had a holder and a worker of 64 slots each, with no zones, and six stores had 8 cores each. Eight jobs ran side by side, beside the operator's query.
Every run was verified, and no task ran twice. All 417 answers to the query were right.

| before; new | tasks a second | sent for each byte | holder and worker, ms a task | stores, µs a task | read locally | elections |
| --- | --- | --- | --- | --- | --- | --- |
| the night: 480,000 tasks, 365 GB | 8,710; 9,846 | 2.57; 1.71 | 7.51; 7.48 | 756; 649 | 51% | 38; 0 |
| | 9,150; 10,828 | 2.56; 1.60 | 7.39; 7.31 | 736; 641 | 68% | 16; 0 |
| | 9,141; 10,855 | 2.55; 1.69 | 7.33; 7.35 | 745; 645 | 51% | 0; 0 |
| a shuffle of 8 by 8: 160,000 tasks, 120 GB | 8,273; 8,748 | 2.74; 1.98 | 9.32; 9.72 | 1,036; 899 | 12% | 8; 0 |
| | 8,316; 8,097 | 2.73; 1.94 | 9.24; 9.72 | 1,028; 898 | 22% | 0; 0 |
| | 8,316; 9,981 | 2.75; 1.77 | 9.24; 8.83 | 1,047; 786 | 50% | 0; 0 |

A third fewer bytes bought 13 to 19% more tasks. The machines were idle for 30% of the time with either build, and each sent about 210 MB/s where the old one sent 280. So neither links nor cores are the limit.
Each of the 4,096 slots took 380 ms for a task that sleeps for 110, the start and the end included. A `sim` task keeps its slot while it saves, and a stripe waits for the slowest of six holders. That is the likely limit; no run with more slots has tested it.
The runs last under a minute, and the shuffles under 20 s, which is less than [a quoted figure](../../docs/night.md) should have.

| one file of 2 GB, by `fs get`; s | one reader, on two machines in turn | all 64: median | slowest | times one reader |
| --- | --- | --- | --- | --- |
| before | 9.1, 7.9; 8.0, 7.5; 7.4, 7.6 | 18.4; 20.5; 20.8 | 36.2; 26.4; 32.2 | 4.3; 3.4; 4.3 |
| new | 8.0, 7.4; 7.7, 8.5; 8.2, 7.3 | 19.7; 18.3; 21.5 | 25.6; 24.2; 32.0 | 3.3; 3.0; 4.1 |

Every reader had the right checksum. A file of this size lies on many volumes in either build, so [crowds](../crowds.md) gain little for it.

## The bad night

1,000 workers and 1,000 holders shared 65 machines of 4 cores, in five zones. Nine stores had 8 cores each, five replicas and `--kept-log 300M`. Each scene ran once.

Unpaced, the `release` build of `e2210dd9` made 61,810 tasks of 75 kB a second. With `1767be6f`, a calm night of 90 s at four fifths of that ended after 95 s, verified, with a p99 wait of 300 ms and a longest stall of 0.7 s.
When twice the capacity was offered, 112% of it was done, with no rerun. The slowest urgent task waited for 1.2 s.

**The first bad night**, of `e2210dd9`, was 300 s long at 49,400 a second, since ten minutes of that do not fit on the machines' disks of 24 GB. Its faults came twice as often.
All 14.8 million tasks were verified, and 2,908 recorded calls broke no promise. But it ended after 496 s, or 64% late, with stalls of 16 and 28 s and 4,474 reruns on live workers.

| seconds | what happened | thousand tasks a second |
| --- | --- | --- |
| 10 to 150 | workers died, a store drained, two came back empty, and one disk was slow | 48 to 51 |
| 150 to 220 | a zone was cut off, with two stores and 200 holders. No live worker lost a task by that | 31 to 40 |
| 220 to 300 | the store that was alone in its zone ran short of disk, and another came back empty | 19 to 33 |
| 300 to 470 | the cut stores were given up, and their replicas all moved at once | 6 to 25 |

So leaving out a failing zone worked. Afterwards a full store took 290 checkpoints in a loop, and stores that were all slow transferred 140 leaderships.

[The fixes](../bad-night-on-machines.md) then ran on another cluster of the same size. Its machines were slower, and the stores lost 8 to 27% of their time to their hypervisors. We did not measure its capacity.

**A try that never began.** The slowed store came up 6 s after the 2,000 other nodes, and then answered nobody for over two minutes, so no cluster formed in time. From then on the stores began 10 s before the others.

**The second bad night**, of `6a3afecb`, had the first one's seed, pace and length. This cluster made only 23,000 to 39,000 a second from the start, so it was overloaded throughout, and its end after 461 s says nothing of the faults' cost.
All 14.8 million tasks were verified, and 2,019 recorded calls broke no promise. The longest stall was 2.3 s, no live worker lost a task, and the rate held when the cut stores' replicas moved.
But **a dead worker's tasks were given up only after 13.1 s**, where 10 are promised. We did not trace that.

**The third was spoiled by us.** It was to last ten minutes, but the second's folders still took up to 14 GB of the stores' disks. The slowed store ran short after 270 s, and later stopped answering.
The rate fell to nothing by 520 s, since submissions went on waiting for room on that store, and 800 tasks were given back. We ended it after 8.3 million tasks, unverified.

**The fourth**, of `e6aa9d7f`, had the third's seed and settings, on empty disks: ten minutes at 22,000 tasks a second, with `--kept-log 200M`. All 13.2 million tasks were done after 625 s, or 4% later than the pace. No calm night was run beside it.
They were verified, and 3,339 recorded calls broke no promise. No live worker lost a task, and a dead worker's were given up within 7.8 s. But **one partition stalled for 5.4 s**, ten seconds after the zone was cut off.

## Sixteen stores

The build was `e6aa9d7f`. Sixteen stores, sixteen machines with 2,000 workers of 64 slots, and four submitters had 4 cores each. They ran 20M tasks as four jobs, at the same time as the third bad night, on other machines of that slower cluster.
Every run was verified, no task ran twice, and all 411 answers to the operator's query were right. Of the tasks 24% crossed partitions, and of the messages 10%.

| before; new | thousand tasks a second | stores, µs a task | workers | p99 wait, s | the query's median, s | elections |
| --- | --- | --- | --- | --- | --- | --- |
| | 242; 218 | 113; 117 | 53; 52 | 2.0; 1.0 | 1.0; 1.2 | 14; 23 |
| | 227; 205 | 117; 118 | 54; 51 | 0.8; 1.4 | 1.5; 1.2 | 5; 10 |
| | 237; 224 | 111; 116 | 53; 57 | 0.9; 1.0 | 1.1; 1.0 | 12; 2 |

**The new build is slower in every pair**, by 10, 9 and 5%. The stores of both were idle for 19% of the time, and sent 5.5 kB a task. A task costs them 1 to 5% more CPU, which explains under half of it.
