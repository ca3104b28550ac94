# A worker that loses a partition is reborn

> Since then, a worker first [holds its tasks still](holding-tasks.md) for a while, unless they are programs.

**Problem.** A worker lends its slots to one partition. If that partition becomes unreachable, the worker
stops those tasks before their leases can expire, and its slots are then idle. The partition's rows still
count them, and may for a long time, since a partition without a leader counts no ticks. Lending them to
another partition would show a worker with more busy slots than it has.

**Options**, judged by reasoning alone:

- *Wait for the partition.* The tables stay true, but a partition that is down keeps its workers idle.
- *Lend the slots elsewhere after a timeout.* No slot is idle, but the capacity query can be wrong.
- *Take a new identity.* The old rows describe a worker that has in effect died, which the cluster
  handles anyway.

**Choice.** A new identity. The new life is lent only slots that are free in fact, so the machine is never
overfull while the old life's healthy grants drain. The *fenced* grant, the one whose tasks it has stopped, goes on trying for 20 s to deliver
finished results, and to hand back the rest without their counting as losses.

The price is a new name in the `workers` table for each worker after a long outage,
and a new one every 15 s while the whole cluster is unreachable. Names that never reached a
partition leave no row.
