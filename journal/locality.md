# Running a task where its inputs are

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

[A patch](spikes/rooted-workers.patch) lets a partition keep its last worker for 3 s from another partition with bulky tasks. Remote reads fell from 0.46 to 0.30 in the long job, and not at all in the short one. It adds a timer, so it waits until the other two causes are gone.

## Left

1. Take no answer from the writer's own machine for a measure of the others.
2. Find out why volumes lack their local copy.
3. End the circulation. A partition without a worker needs one, and not fifteen. Or let a session that drains keep its slots for tasks whose inputs it has just written.
4. Functions' values are not weighed, and a local copy is still read through TLS and a socket.
