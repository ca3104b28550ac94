# Names gather under load, and a worker wakes once for many tasks

**Problem.** A task of the night cost the stores about 60 µs and its worker 30, against targets of 0.6 and 0.75 times those of `ddf19c2d`. On one machine, teams and lineage show no cost, though the small cuts below could hide a few percent.

## Where the time goes

This is one night of 2M tasks on eight saturated cores of a busy virtual machine, on tmpfs, by frame pointers, with its start and its verification: 73 µs in all. It has the magazines below, and nothing else of this entry.

| store µs a task, all replicas | |
| --- | --- |
| names: commits 4.1, starts 1.8, second tries and messages 2.3 | 8.2 |
| the rest of the procedures: mail 2.2, rows for blobs 0.9, submission 0.6, dispatch and leases | 12.2 |
| decoding calls: to weigh them 1.8, to run them 1.8 | 3.6 |
| assignments | 2.1 |
| Raft, entries, framing, TLS and event loops, on the replica threads | 10.3 |
| lz4 of entries | 1.0 |
| system calls for sockets: clients 6.1, other stores 2.8 | 8.9 |
| TLS and the tasks of clients' connections | 7.1 |
| deltas 4.2, checkpoints 2.3 | 6.5 |
| log writers, nearly all in tmpfs clearing new pages | 7.2 |
| page faults, as the tables and the logs' tails grow | 6.3 |

The operating system has a third. Beneath these rows no function has more than 1.2 µs.

## What was tried

Each change had [a switch](spikes/night-switches.patch) in one build. These are nights of 3M tasks on 32 quiet cores and tmpfs, in three rounds, each with a new seed. All were verified, and had no rerun. Each row adds to the one before.

| | thousand tasks/s | store µs | worker µs | thousand entries |
| --- | --- | --- | --- | --- |
| `ef09bce7`, which behaves as `ddf19c2d` | 237, 295, 251 | 77.0, 62.1, 69.6 | 33.4, 31.7, 34.8 | |
| the work since, and the small cuts below | 304, 288, 274 | 58.5, 62.7, 62.3 | 30.1, 32.0, 32.9 | 46, 42, 42 |
| magazines | 299, 290, 308 | 59.3, 60.8, 56.5 | 30.3, 30.6, 28.7 | 43, 43, 43 |
| one alarm, and patient reports | 293, 304, 295 | 62.6, 59.6, 61.1 | 27.6, 26.5, 26.9 | 44, 43, 43 |
| a submitter's calls gather | 301, 300, 298 | 61.2, 61.0, 59.4 | 26.6, 26.5, 26.4 | 45, 43, 43 |
| **names gather** | 326, 290, 280 | 53.3, 58.7, 59.9 | 24.6, 26.6, 26.9 | 23, 25, 25 |
| instead of the patience, a beat of 25 ms | 298, 290, 299 | 56.1, 57.8, 55.1 | 25.8, 26.3, 25.4 | 24, 23, 24 |
| instead, four replica threads a store, not eight | 218, 249, 268 | 55.8, 55.1, 54.7 | 28.9, 28.7, 28.0 | 30, 26, 26 |

The old build ran first in each round, and the submitter's time, which nothing here touches, was up to a fifth higher in two of its runs. So its worse runs overstate the gain.

Paced at 50,000 a second on eight cores, where stores have time to spare, in one or two runs each:

| | store µs | worker µs | thousand entries |
| --- | --- | --- | --- |
| all the changes | 63.5, 63.1 | 29.6, 29.4 | 17, 17 |
| without names gathering | 76.3, 78.2 | 30.5, 31.8 | 38, 38 |
| without patient reports | 67.0, 62.6 | 32.2, 30.3 | 17, 17 |
| without those, and without the submitter's calls gathering | 65.6 | 31.3 | 20 |

Other shapes lose nothing that shows. These are two runs each on eight cores of a busy machine, with 100,000 to 600,000 tasks, and names always gathering.

| thousand tasks/s | `crossing` | `hot-directory` | `renames` | `hot-collector` | `dependent` | `chain` | `mixed` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the small cuts alone | 60, 65 | 56, 45 | 50, 59 | 83, 89 | 207, 226 | 23, 17 | 16, 15 |
| all but magazines | 66, 64 | 58, 70 | 56, 63 | 84, 88 | 216, 227 | 23, 17 | 15, 17 |

## Choice

- **Names gather if their sender is loaded.** One commit in eleven needs a foreign name. So nearly every entry sent a message that [could not wait](steady-pace.md), which made an entry elsewhere, and that another: the beat held for fewer than half of all entries.
  A thread is loaded from 3.3 MB a second of calls that may gather, which is about 5,000 of the night's tasks. Jobs that live on foreign names [stay far below that](beat.md), and one that gathering slowed would fall below it.
  The price is that beside such a load, whoever needs a foreign name waits up to two beats more. The runs above had the rule always on; the threshold came afterwards.
- **One alarm.** A worker woke for each built-in task that ended, and polled its cold exchange and channels each time. Unless a task waits for the slot, it now wakes when the report must leave. The task's recorded end is still the time at which its sleep was over.
- **Patient reports.** A crowded worker lets up to two departures pass, if its tasks are so long that the wait stays under a quarter of their length. The report of a brief task takes all along at the next. This serves programs and functions too.
- **A submitter's calls gather.** Its looks at the backlog were each an entry.
- **Small cuts**, not timed apart. A connection has buffers only while they hold bytes. A worker's inputs and mail are shares in the push, and not copies. A tree appends without a search, which the rows for blobs did three times. Pages are encoded without `io::Write`. A small value's checksum no longer takes a `combine`.

As it landed, with the threshold, `6df1adc4` ran in turn with `ddf19c2d` on eight cores of a very busy machine. The new build had frame pointers and a barely optimized SQL engine, which count against it.

| old; new | thousand tasks/s | store µs | worker µs | p99 wait |
| --- | --- | --- | --- | --- |
| 500,000, paced | 43; 43 | 81.5, 80.6, 77.5; 70.4, 71.6, 74.1 | 39.7, 39.0, 36.9; 32.3, 32.2, 32.5 | 65 to 69 ms; 38 to 94 |
| 1.2M, saturated | 79, 83, 84; 86, 79 | 56.6, 54.0, 55.5; 52.9, 57.7 | 26.9, 25.8, 26.1; 23.0, 24.8 | 1 to 2 s; 3.7 and 5.5 |

So on few saturated cores, where entries are large anyway, the stores gain nothing. The longer wait there is older than these changes: `b7b1f2df` had 1.8 to 7 s, and [`ddf19c2d` has it too](slow-shapes-traced.md).

## What failed

**[Magazines](spikes/magazines.patch)**: a cache for each thread, before `mimalloc`, that hands out the block that was freed last. The allocator's share of the profile fell from 7.1 µs to about 2.2, and the whole did not follow.
Besides the rounds above, eight busy cores gave 58.0, 49.0 and 47.3 µs with them, and 50.0, 51.9 and 58.7 without. That does not pay for unsafe code. As with [`jemalloc`](patches.md), the time is a cache miss, whoever takes it.

Not purging freed memory gained nothing in two pairs: the page faults are growth.

**Not built.** *Flat reports* would save the decoding that weighs a call, 1.0 µs, and part of the 1.1 that runs it, for a second parser. *Columns* had to save 8 µs. They would replace some of 12.2, and every task of the night still has names and mail.
*Bodies outside lz4* would save about 0.4 µs.

## What stands in the way

The stores' target is missed by far. To reach it, 25 µs would have to go, and no row above has half of that. Names, deltas and the system's work for bytes and new memory are 37 µs, and no layout of an exchange touches them.
On 32 cores the night runs at 340,000 to 370,000 a second once it is under way, with every core busy. Its start and its end take another eighth of a night of 3M.

Next: a flat profile is what [a profile-guided build](profile-guided.md) is for, and that has still not been run to its end. And `mixed` costs the stores 240 µs a task and its workers 160, which nobody has profiled.
