# A worker that loses a partition is reborn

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
overfull while the old life's healthy grants drain. The fenced grant goes on trying for 20 s to deliver
finished results, and to hand back the rest without their counting as losses.

The price is a new name in the `workers` table for each worker after a long outage,
and a new one every 15 s while the whole cluster is unreachable. Names that never reached a
partition leave no row.

**Holding before fencing.** At load averages of 100 to 250, tasks ran twice with no fault. A partition that stalls counts few
ticks, so its leases live on. But the worker's clock runs, and after 4.7 s it stopped its tasks and gave them back. A round trip
of 2.35 s was enough, since the fence counts from when the last answered exchange was *sent*. The simulator's `--overload`
showed this in 86 of 200 seeds; the real runs' own events were not at hand, so that it was their only cause is a guess.

- *A longer lease* would only move the cliff, and ten seconds for a reassignment leave little room.
- *Letting tasks run on* is right for results, but a task would then run in two places.
- *Holding them still* keeps both promises. A held task is not polled. It goes on when an exchange is answered in time, since a grant
  that is open has lost no lease, and it is stopped when the grant is closed or nothing has been answered for 10 s.

With the last, no seed of the first 300 ran a task twice. The price is that slots wait about 15 s, not 5, before they leave a partition that is really
down. **Programs are not held**: a stopped process keeps its locks and ports, which its next attempt may need. A grant that runs one is fenced at 4.7 s.
And a worker that alone gets no time for 5 s loses its leases, as it must.

**A related choice.** A heartbeat waits at the leader for an entry that is written anyway, which can take
a tick. With strictly one exchange in flight, a result could wait behind it for up to 100 ms. A heartbeat
says nothing and every counter is cumulative, so a report simply replaces it.
