# Running a task where its inputs are

> Since then, [a heavy job uses few partitions, and a task may be passed](passing.md) while it waits for a near worker.

**Problem.** Sixteen separate machines sent 2.9 bytes for each byte written, and their links set the rate. Two of those bytes are copies. We took the rest for reads, since no task was placed at its inputs.

**Choice.** The leader picks the worker after it has found the task's inputs. It prefers a session whose machine has whole copies of them, by the holders in each input's hint. No task waits for such a worker while another has a free slot.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How is a file that all tasks read discounted? | It is near any worker on which a live lease reads it | a list of recently read files | The leases are there already. Without a discount, the night's references outweigh most tasks' own inputs |
| How far may a near worker be loaded? | By a quarter of its slots more than the least busy | no bound | A wide scatter must spread |
| What if no slot is free? | A near worker's reserve may grow by a quarter of its slots | waiting in the queue | Turns and priorities stay as they are, and the worker returns what waits too long |
| Who counts the local share? | The leader, when it grants a lease | the worker, in each report | Reports do not grow. The count misses what only a worker's cache has |

These were reasoned. No rival was built.

## Measured

`bench/wire-bytes` has sixteen machines as network namespaces, on a busy host with the folders in memory. Each figure is one verified run, with three plain copies. The jobs are `generate bytes` with files cut to 2 MB, and for the last row to a third of that.

| | sent for each byte, before | after | p99 wait, before; after |
| --- | --- | --- | --- |
| 8,000 tasks at 800 a second, links not limited | 2.39 | 2.11 | 43 ms; 51 ms |
| the same at once, links of 1,200 Mbit/s | 2.89 | 2.84 | 3.5 s; 2.5 s |
| the same, 600 Mbit/s | 2.85 | 2.89 | 3.7 s; 3.1 s |
| 24,000 tasks, 300 Mbit/s | 2.93 | 2.82 | 13.6 s; 13.1 s |

With free slots, three quarters of the reads' bytes have left the wire. The busiest machine then sends 1.53 times the mean, against 1.20. **Under a backlog it gains next to nothing**, and that is the case that sets the rate.

## Why a backlog defeats it

The sockets' own counters showed three causes, for each byte written:

| cause | bytes | evidence |
| --- | --- | --- |
| Reads stay remote, since workers circulate | 0.46 to 0.51 of 0.62 | With as many partitions as workers, some partition always has none. All that it asks then send theirs, after turns of 50 ms. A task's writer has thus left before the task ends |
| Blocks are sent again | up to 26% of them, at 300 Mbit/s | The local holder answers at once, which starts the laggards' clock. The remote holders are then shunned for the writer's own queue, and 0.3 to 0.5 bytes go to the stores' holders |
| A volume has no local copy | 0.3, at 1,200 Mbit/s, also before | Not found. The local holder may have been shunned on the busy host, or have seemed fuller than the others |

So the guess that the 0.9 beyond the copies is all reads was wrong, at least here: this job reads only 0.64 past the caches.

## What mended it

| cause | change |
| --- | --- |
| Workers circulate | A partition with bulky tasks gives its last worker to one without any only after a second, and then one giver a tick. Partitions with two give at once, so the workers settle. An earlier patch kept each worker for 3 s instead, after which they all moved all the same |
| Blocks are sent again | The writer's own holder is no measure for the others. One that only has a long queue gets no new blocks, but keeps those that it has. [Busy holders](busy-holders.md) has the rest |
| A volume has no local copy | The local holder had been shunned: it takes four times a piece's bytes, and seemed slow. It is now compared with no other, and may stand still twice as long |
| A local read goes through the disk, TLS and a socket | A worker's cache keeps the blocks that it has just saved, by their places |

These are single runs of `bench/wire-bytes` on a very busy host: 16 machines and partitions, links of 800 Mbit/s, folders in memory, and 24,000 tasks of the shape `bytes` with files cut to 4 MB.
The *middle* is from a tenth of the tasks to two thirds, while every partition has a backlog. All were verified.

| | sent for each byte: all; middle | near, in the middle | tasks a second, in the middle | CPU ms: stores; holders; workers |
| --- | --- | --- | --- | --- |
| `ddf19c2d` | 3.07; 3.17 | 0 | 612 | 2.7; 6.8; 3.5 |
| stripes and the first locality, a debug build | 2.53; 2.54 | 0.47 | | |
| and the measure of lag, and the cache | 2.05; 2.29 | 0.48 | 1,005 | 1.9; 4.4; 2.3 |
| and last workers stay, in two runs | 1.86; 1.76, and 1.66; 1.58 | 0.79, 0.84 | 1,265 and 1,350 | 1.6; 4.3; 2.3, and 1.4; 3.8; 1.9 |
| the same without the cache | 1.83; 1.77 | 0.81 | 1,255 | 1.4; 4.1; 2.1 |
| the same with the cache, on 4 partitions | 1.82; 1.75 | 0.76 | 1,301 | 0.8; 4.3; 2.3 |
| and 1.5 s of patience on full links, a debug build | 1.72; 1.59 | 0.81 | | |
| and the patience that [follows the holders](busy-holders.md), a debug build | 1.73; 1.66 | 0.75 | | |
| a shuffle of 8,000 tasks (`--shuffle`): `ddf19c2d` | 3.13; 3.33 | 0 | 455 | 3.6; 9.3; 4.0 |
| the shuffle, as the fourth row | 2.03; 2.08 | 0.53 | 705 | 2.2; 6.1; 3.3 |

In the simulator, chains under a backlog on eight machines and partitions read 77% locally if last workers stay, and 18% if not.
The cache's gain in CPU is lost in the noise here, where a holder reads from memory. What it saves a real disk was not measured.
Keeping a worker that is half busy from counting as spare gave 1.74; 1.69. It was left out, since in a small cluster it makes tasks wait beside free slots.

**A wrong first try.** With links of 600 Mbit/s, the new measure of lag alone sent *more* than the old, 2.46 for 2.25: nearly 2,900 blocks stood still for 300 ms while TCP waited out its losses.

## Left

1. The floor is 1.3. Most of the rest is reading, by tasks that gather from several machines.
2. At a job's end, idle workers go from partition to partition some hundred times a second, and what they run then is seldom near its inputs.
3. The same holds for a job that leaves most slots free. 150 files of 8 to 48 MB, each read once, were 14% near. They sent 2.09 in 14.8 s, where `ddf19c2d` sent 3.3 in 22.0 s.
