# Under load, calls gather for up to 12 ms

> The timer has since [been replaced](steady-pace.md). This overturns the "no timer" of [batching](batching.md), and halves the socket threads of [a store's threads](threads-and-connections.md).

**Problem.** More than half of a store's time went outside the services, and the less a store had to do, the more a task cost: 44 µs with its cores saturated,
and 85 with cores to spare. A profile put the difference in the operating system. On this virtual machine a write with its sync takes 110 to 125 µs of CPU however small it is,
and only 0.55 µs more for each kB. A store that is not saturated logs an entry as soon as it can, so it pays such fixed costs for a handful of tasks.

**Conditions.** The machine was shared, at a load of 70 to 700, so times are rough and counts are better. All runs were verified, and read back one file in a hundred.
A whole night saturated its 16 cores, and then batches are large anyway. So most runs are a night in small: three stores of one replica thread and three partitions,
200,000 tasks paced at 33,000 a second, on the disk. That gives a thread the load that it has in a night of 180,000 a second. One run each, unless more figures are given.

| between entries | store µs a task | of that: sockets, replicas, writers | wake-ups of those, a task | kB written a task | ready to started, p99 |
| --- | --- | --- | --- | --- | --- |
| no time | 86 | 29, 33, 20 | 1.40 | 5.8 | 15 ms |
| by the load, up to 8 ms | 79 | 27, 30, 18 | 1.12 | 5.2 | 15 ms |
| 6 ms | 66 | 21, 27, 14 | 0.70 | 4.6 | 25 ms |
| 12 ms | 58; 58 | 18, 24, 11 | 0.54 | 4.4 | 32; 26 ms |
| 12 ms, and one socket thread instead of two | 53 | 16, 23, 11 | 0.47 | 4.4 | 25 ms |
| 12 ms, and socket threads that nap 0.5 ms before they park | 62 | 21, 26, 11 | 0.52 | 4.4 | 30 ms |
| 12 ms, and [one sync](#one-sync-for-a-commit) | 58 | 20, 24, 11 | 0.52 | 6.5 | 20 ms |

When other work kept the disk busy, the old code's batches grew by themselves: it then took 67 µs, at a p99 of 39 ms.

**Choice.** [A timer for each replica thread](../crates/db/replica/src/cadence.rs). It grows with the square of the bytes of vital calls that the thread takes. By arithmetic it is 12 ms at about 15,000 of the night's tasks a second,
under 5 ms at 9,400, which is a sixteenth of the 150,000 at which the wait has a target, and nothing below 4,000 or for fewer than four callers. All the thread's leaders then log in one poll.
Calls and batches that arrive meanwhile do not wake the thread. Reads, ticks and Raft's messages never wait.

Sockets get half as many threads as work partitions, and not one for each replica thread. In a saturated night of 600,000 tasks, two threads instead of six took 12.0 µs against 14.4.

**Measured** together with [a TLS record layer](tls-records.md) that has since gone, and whatever else changed that hour, in alternating runs. The night in small was paced at 50,000 a second.

| | before | after |
| --- | --- | --- |
| on `tmpfs`, where commits are quick: store µs | 67, 67, 71 | 54, 55, 53 |
| the same: ready to started, p99, in ms | 16, 20, 22 | 26, 23, 20 |
| on a disk that others kept busy: store µs | 63, 59, 55 | 59, 54, 57 |
| 500 chains of tasks that take no time, on `tmpfs`: thousand tasks a second | 131, 123, 121 | 140, 145, 127 |

So the timer gains nothing where a slow disk or a lack of cores makes batches large anyway. On `ungrouped` from `bench/jobs`, an earlier form of it took the stores from 99 µs to 81, in one pair of runs on `tmpfs`.

**The price.** A chain that runs beside a night at full rate waits up to 12 ms more at each hop. That was not measured.

**Wrong guesses.** At first a submitter's calls counted as load. The 500 chains then ran a fifth slower in one pair of runs, probably because they waited while their own job was submitted. An even earlier timer followed the number of callers, of which we expected eighty for a thread. There were about sixteen, since workers are filled one after another, and it hardly ran.

## One sync for a commit

Over 90% of a night's commits wait for two syncs in a row, [the blob log's and then the log's](bytes-to-disk.md). The rival puts all small blobs in the log's record, and syncs the blob log only now and then.
It is a change of one number (`LARGE_BLOBS_BYTES`), and was not committed. It writes every file twice: 6.5 kB a task against 4.4 above, at the same CPU and a somewhat shorter wait.
In a night of 600,000 on the busy disk it wrote 6.8 kB against 4.6, and took 65 µs against 58. The disk is what limits a night on one machine, so two syncs stay. What is synced, and when, has not changed.

To write once and sync once, small blobs would have to stay in the log's files for good, and be found there. That is another blob log, with its own release, scrub and refill, and was not built.

Direct writes of whole blocks to the log took 90 to 105 µs with their sync for 64 kB, against 140 to 160 through the cache, in a trial apart from the store. That is about 1.3 µs a task.
It was not built, since a follower that takes over would then read its seconds of log back from the disk.

## What is left

In the night in small, at 12 ms, 69% of the samples are outside the services, so the database's share is still more than twice the 15 µs that it should have.

| | of the stores' samples |
| --- | --- |
| the operating system, for the sockets: sending, receiving and waking | 17% |
| the same for the logs: syncs 9%, writes 4% | 14% |
| lz4 | 3% |
| AES | 3% |
| decoding a call to weigh it | 2% |

Workers fetch a file from the blob log for every tenth task, at any moment, so no timer gathers those requests. If all stores logged at the same instants, a follower's entries could share one sync of the log with its own.
