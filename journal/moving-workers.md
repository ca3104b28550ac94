# Slots: a whole worker stays at one partition at a time

> Since then, whom a partition asks for workers has [changed twice](asking-for-workers.md). The design stands.

**Problem.** A capacity row must have one writer, so slots are lent to partitions. Yet no slot may idle
while a task that fits is ready anywhere, a wide task needs many slots of *one* worker on *its*
partition, and a worker's connections and heartbeats must not grow with the cluster.

**Options.** This choice rests on reasoning; only the chosen design was built.

1. *Each worker splits its slots among a few partitions.* The starting design. A wide task then needs a
   protocol to gather slots from other partitions, and two that gather from one worker can deadlock.
   Reports are split among the grants too, so each batch is a few times smaller.
2. *A broker on the map partition matches idle slots with backlogs.* Running jobs then stall with it.
3. *A worker lends all its free slots to one partition, which may send it on.* Its *grant*, the old partition's row for it, then drains.

**Choice.** 3. All of a worker's slots end up in one place by themselves, so a wide task only has to wait.
In a large cluster a worker has one grant and one heartbeat. In a small one workers circulate like
tokens: a move costs about three commits, and under saturation each partition gets turns of 50 ms.

Partitions ask each other for workers over the ordinary streams, so the market is replicated, and
needs no soft state and no polling.

A task goes to the *fullest* worker that it fits. At the night's peak 13% of slots are busy: spread
evenly, a worker would finish a task every 13 ms and each would cost a round trip; packed, a seventh
of the workers finish one every 1.7 ms, and a short linger makes batches of them.
