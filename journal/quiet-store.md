# What a quiet store spends

**Problem.** A hop of a chain costs three stores 1.2 ms of CPU, and a program 1 to 3 ms, against 0.06 in a night. No function stands out in a profile.

**A hop**, by a trace of system calls, is one entry. It wakes the replica threads 10 times, the writers 11 times and the socket threads 4 times.
A good one takes 0.7 ms, of which a follower's write and sync are 0.3 to 0.4. The rest is eight hand-overs of about 50 µs. On a quiet machine the mean is 1.0 ms.

**A small cluster under a backlog** was traced by its entries: 1,000 programs, one worker, and the default of 16 work partitions. Of 4,826 entries, 3,117 only delivered messages, and 6,665 of about 13,000 messages were `Wants`.
Each partition asks each other for workers at every tick, while the one worker goes round in turns of 50 ms. A lone task, such as a Slurm job, costs two such rounds: one to ask, and one to take that back.

| option | result |
| --- | --- |
| **A small batch that lengthens the log brings up to 256 KiB of zeros**, so that later syncs write no metadata | Chosen. In a loop of writes of 4 kB and syncs on a busy machine, the mean fell from 7.4 to 4.1 ms on ext4 with a journal, and the CPU from 222 to 148 µs. Without a journal the CPU fell from 210 to 135 µs. A chain, whose batches seldom leave their block, gains nothing |
| `RWF_DSYNC` in place of a write and a sync | No gain in that loop |
| [Followers run entries only at beats](spikes/lazy-followers.patch) | The replica threads' time for a hop fell from 711 to 789 µs to 644 to 781, and the rate did not change. Two scenarios of catching up failed in a build with this and the next. Dropped |
| [What a mere tick sends may always gather](spikes/ticks-gather.patch) | The stores woke 16 times for each program, with it and without. Dropped |
| A replica thread syncs by itself while the store is idle | Not built. It would save two hand-overs on each store, but a hung disk would then stop heartbeats |
| Only one follower gets an entry at once | Not built. It would save a quarter of the CPU, and needs a timer for when that follower is slow |

**The hop is thus no cheaper than before**: 1.1 to 1.3 ms of the stores' CPU, and 860 to 1,050 hops a second, against 1.2 to 1.3 ms and 895 to 1,015.

**Next.** Remove the `Wants` that say nothing new. A want could last until it is withdrawn, and be sent first to the partition that last had workers.
