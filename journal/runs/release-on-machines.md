# Release 0.2 on separate machines

**The questions**, written before the runs. One machine cannot answer them, since its nodes share one disk and the loopback.

1. Room reservations, rebalancing and bulletins have run only as processes on one machine. Does the bytes run keep its rate with them, on 16 and on 64 machines?
2. Does it keep three quarters of its rate while a tenth of the holders is slow? Do acknowledged bytes survive a power cut of all machines, now that a store has one log?
3. Does the rate still grow from 64 machines to 256? That is the smallest cluster on which the stores, and not the links, could be the limit.
4. On sixteen stores, for which the target is stated, what is the verified rate against that of `4637c3a`? What is the wait when the night is paced, and how long does a failover take?
5. Added after a terabyte had passed on 256 machines: does a whole night of 40M tasks and 30 TB go through there, at a steady rate and with the stores' memory bounded?
6. Added after the last build had run slower, on other machines: did the fix for thin links cost rate, or the passing over of slow holders?

**The machines** are virtual, with 4 cores each. Their network is a tunnel that runs on those cores, with a round trip of 2 ms, and their processors differ by up to a factor of two.
Every run has three replicas, fsync, TLS and the operator's query each second, and was verified.

## The bytes run on 16 machines

The build was `2ebd6b4a`. Three more machines ran the stores. When all 16 sent at once, each received 208 to 450 MB/s, 305 on the mean. Each job had 120,000 tasks and wrote 91 GB.

| | tasks a second | reruns |
| --- | --- | --- |
| no fault, three seeds | 2,403, 2,590, 2,624 | 0 |
| two holders' disks held to 10 MiB/s, one run | 2,404 | 0 |

In the third run the stores took 1,210 µs a task, or 985 without their cost at rest. Holders took 3.8 ms, and workers 2.4. So reservations and bulletins changed nothing that we can measure.
In the first run one store called itself starved, and handed on its 22 leaderships for 15 s.

All 20 machines then lost power in the first seconds of a job of 20,000 tasks, on disks that drop unsynced writes. After the restart 1,105 tasks ran again, and `verify` read back all 8,718 remaining files. A file of 500 MiB from before was whole.

## A whole night on 256 machines

The build was `2ebd6b4a`. Sixteen more machines ran the stores. When all 256 sent at once, each received 139 to 692 MB/s, 348 on the mean.

One job of 1.6M tasks and 1.22 TB took 57.7 s, or 27,700 tasks a second.

The machines had 5 TB of free disk in all, and a job leaves a fifth of its bytes behind. So the night was 40 jobs of a million tasks, from three submitters that each ran one job after another.
Beside its next job, a submitter verified the last one, with one file in 200 read back, and removed its files. The tasks' rows stayed. The night ran once.

| | |
| --- | --- |
| tasks, messages and file bytes | 40,000,000; 106,665,600; 30.48 TB |
| first submission to last result | 1,200 s, or 33,300 tasks a second |
| written by each machine | 99 MB/s. The two remote copies took 57% of its link |
| failed tasks, and reruns | 0, and 0 |
| crossing partitions | 24% of tasks, 10% of messages, 8% of commits |
| CPU a task | stores 494 µs, with their rest, the checks and the deletions; holders 4.6 ms; workers 2.8 ms |
| peak memory | a store 1.9 GB, a holder 0.8 GB, a worker 0.6 GB |
| the operator's query | right 1,242 times of 1,242; median 0.22 s, slowest 1.15 s |
| changes of leader | 143, with no fault. Stores that called themselves starved or slow handed leaderships on, and took them back |

**Answers.** The night goes through at a steady rate: with three jobs at once, each took 71 to 120 s, and the later ones were no slower. The rate is 22% of the customer's peak, on 13% of its machines.
The run does not show that memory is bounded: a store's peak grew from 0.5 to 1.6 GB, far below the point at which it evicts.
A task costs the stores no less than on 64 machines. By arithmetic, the peak of 150,000 tasks a second would take 1,150 such machines, and keep 74 cores of stores busy.

## The rate run on sixteen stores

Eight more machines of 8 cores ran 2,000 workers. Another submitted 20M tasks as four jobs side by side. The builds took turns on the same machines and job files, with fresh data. No task ran twice.
24% of tasks, 10% of messages and 10 to 11% of commits crossed partitions.

| | thousand tasks a second | p99 wait, s | the operator's query, median, s | changes of leader |
| --- | --- | --- | --- | --- |
| `4637c3a` | 349, 320, 304 | 10 to 24 | 1.03, 0.92, 0.87 | 322, 312, 332 |
| `6c3efe7e` | 350, 391, 379 | 0.56 to 0.72 | 0.89, 0.90, 0.83 | 10, 0, 0 |

**Answer.** The gain is 1.18 times, where twice was asked. We had believed in nearly twice, by setting [420,000](../sixteen-stores-again.md) against the 234,000 that `4637c3a` once made on other machines.
The wait and the changes of leader are what has improved. A task cost the stores 95 µs in the first run, with its verification.

In one run of 9M tasks, paced at 150,000 a second, the four jobs' p99 waits were 55 to 61 ms. A failover was not timed here.

## From 16 machines to 64

The build was `85cb55ab`, with three stores. Some of these machines had older processors. Links carried about 330 MB/s among 16 machines, and 300 among 64.

| machines | tasks | tasks a second |
| --- | --- | --- |
| 16 | 120,000 | 2,161, 2,104, 2,199 |
| 64 | 480,000 | 7,484, 7,783, 7,754 |

That is 3.6 times. The last run's time limit ended its verification, so it has no verdict.

## What the last fixes cost

Each pair ran one job of 120,000 tasks on the same 16 machines. The first pair had a cluster of its own.

| | tasks a second |
| --- | --- |
| `6c3efe7e` | 2,295; 2,685; 2,773 |
| `85cb55ab` | 2,030; 2,607; 2,666 |

The later build lost 12, 3 and 4%. [The fix for thin links](../bugs/upload-gives-up-on-a-thin-link.md) is the likeliest cause among its changes, but was not timed alone.
With two slow disks, the later build made 2,136 on the first cluster. So slow holders are still passed over.
