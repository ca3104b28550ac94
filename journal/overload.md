# A backlog waits where it can be passed

> Since then, a store counts as starved only [in comparison with the others](load-moves-no-leader.md).

This changes [when leadership leaves a slow store](slow-stores.md). All figures are from a machine that was shared with builds, at load averages of 100 to 380, and are of single runs.
They show where the time goes, and little more.

**Problem.** At the top rate the operator's query took 500 ms, and with one weak store thousands of tasks of live workers ran again.

**Where the time went.** We timed each step of the query in an unpaced night, on three stores and 16 cores. Its median was 488 ms. About 10 went into parsing, 100 into opening the epoch, 300 into waiting for the last
leader's snapshot, and 60 into reading rows and joining them. At rest all of it took 19 ms. So planning and scanning were not the cause, as we had guessed.

A leader put *all* waiting calls into its next entry, up to 4 MB. On a saturated thread an entry came to 1.3 MB, and a poll to 100 to 200 ms, during which the thread answered nobody. A commit needs
four turns of such threads, and a query two commits. The queue was inside the log, where nothing can pass it. A worker has one exchange in flight, so its renewal waited just as long.

**Options.**

1. *Grant fewer leases while commits are late.* It thins the batches, which costs CPU, and it does nothing when many long tasks end together. Not built.
2. *Freeze a snapshot at the last applied entry, and confirm it by ReadIndex.* The query would wait for no entry at all. It is a new protocol, whose proof must cover a change of leader. Not built; it is the next step for the query.
3. *Short entries, with the backlog in the leader's queue.* Chosen.

**Choice.**

- An entry takes 128 kB of vital calls, which ran in 12 ms (median). The number in flight follows their delay, so a long round trip or a slow disk still fills the thread.
- A poll applies one such entry, and the next poll only answers. Partitions take turns.
- Heartbeats go with every entry, and an awaited snapshot gets an entry at once. The map partition has its own thread.
- A worker whose exchange is a second overdue sends bare heartbeats beside it. The partition needs no change for that.
- A late commit counts as slowness, and a store that is starved of CPU hands over. A transfer lasts while it gets further, and repeats its invitation.

**Measured**, with `tablestack bench`, 1.5M tasks and 2,000 workers:

| | before | 128 kB | 48 kB |
| --- | --- | --- | --- |
| tasks a second; store CPU a task | 139,000; 57 µs | 159,000; 59 µs | 132,000; 61 µs |
| the longest poll in a second, p90 | 106 to 118 ms | 51 to 60 | 54 to 63 |
| opening the epoch | about 100 ms | about 25 | about 25 |
| the query: median, slowest | 488, 824 ms | 365, 524 | 279, 579 |

The first column had its data on the disk, and the others in memory, since the shared disk took up to 250 ms for a sync. A second run of the first, in memory and on a busier machine, gave 72,000 and 656 ms.
**So the query misses its 150 ms here.** It still waits for the slowest of 16 commits, and each hop between threads took tens of milliseconds on cores that were all in use.

**With a weak store**, by `bench/failover --rate 0 --stores 6 --store-cores 1`. The share is of the run's own rate before the fault, and includes the night's slow end.

| | before | after |
| --- | --- | --- |
| four spinners: its partitions | most stayed | all left, 1 to 3.4 s after it was found starved |
| the share of the rate; the slowest query; reruns | 0.77 of a low rate; 7.7 s; none | 0.51; 1.7 s; none |
| tasks a second over the night | 57,000 | 61,000 |
| a drain over 60 Mbit/s: the share; queries unanswered; reruns | 0.51; 1 of 11; none | 0.70; 1 of 10; none |
| tasks a second over the night; the longest stall | 46,000; 6.7 s | 61,000; 6.2 s |

The two columns differ in the night's size, the fault's length and where the data lay, so they are no fair race. **Neither fault meets its target** of 75% with every query answered.
Thousands of reruns were not reproduced on one machine; only an unfinished form of this design had any, 89.

**What remains.** A query gives a store a second for its snapshot, which a thin link exceeds until the leadership has gone. A replica's copy and a delta do not yield to commits on one link.
Workers flock to the partition with the longest backlog, which is the slowest. Healthy, saturated stores still hand over to idle ones by the older rule, as they did before.

**What failed.**

- The window first shrank whenever a commit took 300 ms. When all disks were slow it stayed at two entries, and the night fell to a tenth of its rate. The limit now grows with the store's own delay.
- Handing over whenever calls had waited for a second moved partitions off healthy stores, once onto the store that was about to be starved. A long queue says that there is much work, not that the store is weak.
- Pings do not show starvation. Beside four spinners a store's delay was 35 to 75 ms, like that of a healthy, busy one. On a link of 60 Mbit/s it read 1 ms, while commits took 1,400.
- On that link a transfer was tried five times in ten seconds. Each attempt gave up after half a second, before the entries in flight had crossed.
- The first rule for starvation did not ask whether the cores were idle. It also fired on stores without spinners, either because of the builds or because their own threads woke together. The runs above used that rule, and the stricter one was not timed.

## How it works in format 12

A store runs its replicas on a few *replica threads*, which never wait for a socket or a disk. All a store's replicas share one log,
so one sync serves all their entries. This is *group commit* (DeWitt et al., 1984). A busy thread also lets the reports of long tasks
[gather](../crates/db/replica/src/cadence.rs) (Helland et al., 1987), and all leaders log them at the same instants, 12.5 ms apart. Other calls, reads and loans pass them. Each thread runs its own links to other stores.

Nothing can pass an entry that has been logged, so a backlog waits in the leader's queue. An entry takes only some milliseconds' worth of calls, and only so many entries are in flight as keep
the thread busy. That window follows their delay, as in TCP Vegas (Brakmo et al., 1994). Heartbeats and a query's epoch pass the queue, and a worker whose exchange waits there sends *renewals* beside it.
The map partition has a replica thread to itself.
