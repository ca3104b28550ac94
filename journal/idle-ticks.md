# At rest, two ticks share an entry

**Problem.** [100 stores and 900 workers](thousand-nodes.md) on one machine should idle on under 4 cores. But every partition logged an entry for each tick, ten a second, with a sync on each
replica, and heartbeats and pings had timers of their own.

**Measured** side by side on a shared 32-core machine: 20 stores with 41 partitions, and 100 workers; for each store and second:

| | CPU | writes (sockets, logs, wake-ups) |
| --- | --- | --- |
| an entry for each tick; heartbeats and pings on timers of their own | 48 ms | 447 |
| two ticks to an entry, and pings go with heartbeats | 31 ms | 291 |
| and heartbeats go with the entries | 23 ms | 201 |

**A wrong guess** was that the syncs cost most. They were a fifth, and the socket threads were half: what costs is each
separate wake-up. At full size the cluster idles on 3.1 to 3.2 cores, of which the workers take 0.4 to 0.5.

**Options** for the ticks.

- *Skip ticks where there is nothing to time.* With 900 workers nearly every work partition has a grant, and a dead
  idle worker would be noticed later. Rejected by reasoning.
- *Let ticks gather, and count them all in the next entry.* A renewal finds the same count as before, so a lease is no
  shorter, and a worker still stops its tasks in time. A partition with a lease does not gather, so a lease is no longer. Chosen (`19c4d76`).
- *Ten ticks to an entry without workers, and three with.* Tried, and two stories failed: an idle store's slow or hung disk
  was noticed late, because only a write shows it. Three everywhere broke the story that counts ticks, and leaves a
  waiting heartbeat only 100 ms before its worker starts asking who leads. Hence two.
- *Let idle partitions sleep altogether,* with one heartbeat for each pair of stores. It needs a second failure
  detector, and was not needed.

## In step

Each thread counted its ticks from its own start, so no two shared a sync. A thread now begins at a multiple of 100 ms of the wall clock, and stays in step until a long pause. The watch for starvation also reads the counts of vital threads only. Neither has been timed.

Leaders at rest still log on odd or on even ticks, as it happens. One early entry would bring them all to the even ones. That was built, and is not adopted: the scenarios that count ticks and that time a catch-up failed with it. With only the ticks held to fixed instants, the second still failed, and a scenario of restores met `Repairing`.
