# A thousand nodes

**The problem.** 100 stores and 900 workers on one machine should idle on under 4 cores, a worker should take
under 20 MB, and nothing that a worker does should grow with the cluster. `bench/thousand-nodes` measures it. All
figures are CPU time on a shared 32-core machine, at a load between 9 and 260. The same binary's idle cost varied by
half with that load, and was *higher* when the machine was quieter, so rows that are compared ran side by side.

## Stores at rest

20 stores with 41 partitions, and 100 workers; for each store and second:

| | CPU | writes (sockets, logs, wake-ups) |
| --- | --- | --- |
| an entry for each tick; heartbeats and pings on timers of their own | 48 ms | 447 |
| two ticks to an entry, and pings go with heartbeats | 31 ms | 291 |
| and heartbeats go with the entries | 23 ms | 201 |

The guess was that the syncs cost most. They were a fifth, and the socket threads were half: what costs is each
separate wake-up. At full size the cluster idles on 3.1 to 3.2 cores, of which the workers take 0.4 to 0.5.

- *Skip ticks where there is nothing to time.* With 900 workers nearly every work partition has a grant, and a dead
  idle worker would be noticed later. Rejected by reasoning.
- *Let ticks gather, and count them all in the next entry.* A renewal finds the same count as before, so a lease is no
  shorter and self-fencing stands. A partition with a lease does not gather, so a lease is no longer. Chosen.
- *Ten ticks to an entry without workers, and three with.* Tried, and two stories failed: an idle store's slow or hung disk
  was noticed late, because only a write shows it. Three everywhere broke the story that counts ticks, and leaves a
  waiting heartbeat only 100 ms before its worker starts asking who leads. Hence two.
- *Let idle partitions sleep altogether,* with one heartbeat for each pair of stores. It needs a second failure
  detector, and was not needed.

## A worker

| idle; median of the workers | before, 20 stores | after, 100 stores |
| --- | --- | --- |
| private memory (proportional is within 0.2 MB of it) | 30 MB | 5.4 MB; 7.1 after two nights, and 11 at most |
| resident memory, with 18 MB of the binary that all share | 48 MB | 23.5 MB |
| connections | 24 | 1; 8 after a night |

It asked every store for the map when it started, and kept those connections; now it asks three, and closes them.
Its main thread's runtime had a thread for each core, which would have made 30,000. Each answer to "who leads?" carried the whole
map, and now does only if that is newer. `up` turns huge pages off for a process of one worker: with them it takes 12.6 MB.
Of the private memory, 4 MB is the binary's relocated data.

## 2,000 workers reconnect

At first this lost leases in two runs of four (1,745 and 383 of them), on a very busy machine. The suspect was the order in
which handshakes and heartbeats are served. The profile showed P-384 instead, the default of both `rcgen` and
`rustls`, for which `ring` has only generic code. With P-256 and X25519 the stores spend about 2.5 CPU seconds on
it, within one second, where they had spent 14.5 over three. Three runs since had no election and lost no lease.

## Partitions

The default is one work partition for each store, and at least 16. Streams join every pair of partitions, and fewer
make larger batches, so it is the fewest that lets each store lead one. That rests on reasoning.

In a night of 200,000 tasks on 100 work partitions, the root's partition logged 779 entries, the median one 739, the
busiest 1,286 and the map 1,301. The map's leader used 1.08 times the CPU of the median store, and the busiest store 2.1
times. The map hears from each partition five times a second, and whenever that runs out of tasks, so its load follows the
partitions and not the tasks. It adds up all of a job's reports for each that comes, which will show at some thousands
of partitions.

## Workers that roam

That night cost about 1,000 µs of store CPU a task, paced at 200 tasks a second a partition, and the machine opened 59,000 connections.
A partition that lacked one slot asked sixteen others, ever different ones, and each sent a whole worker. Now a new shortage goes to the
nearest partitions, as many as its size calls for, and only one that lasts goes round. One run of each, at a load of 30 to 45:

| | a worker's connections, median | worker µs a task | ready to started at p99, ms | store µs a task |
| --- | --- | --- | --- | --- |
| sixteen at a time, in turn (`0b53e70`) | 8, its limit | 348 | 229 | 1,098 |
| the nearest few first (`a75f3d2`) | 3 | 146 | 78 | 1,030 |

We had expected the stores' cost to fall by the 40% that handshakes took in an earlier profile. It hardly did. At this rate an entry holds about two tasks,
and what is left is probably the cost of an entry, three syncs and all. Waiting to fill entries is untried.
