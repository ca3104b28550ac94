# A store's threads: sockets apart from tables

> The figures are from before [patches](patches.md), when every replica ran every call. [These](store-cost.md) are later, and sockets now have [half as many threads](gathering.md). Links to other stores have [moved to the replica threads](own-links.md), and a store has [one writer](one-log.md).

**Problem.** A partition's tables belong to one thread, and that thread must never wait: a stall of
a second is an election, and one of five seconds expires leases. Yet a store has thousands of TLS
connections, some of them slow, and a disk that others use too.

**Options.** The choice between these rests on reasoning alone.

- *A thread for each core, with its own sockets.* No request would cross threads. But a connection
  speaks to any partition, so most requests would cross anyway, or each shard would need its own port.
  TLS handshakes would also run between a leader's heartbeats.
- *Replicas as tasks of one runtime.* The least code, but a long apply holds up unrelated sockets.
- *A runtime for sockets, and shard threads that only compute.* Two hand-overs for each request, both
  in batches. Chosen.

A shard has one inbox, and takes all of it at once. It encodes what it sends straight into each
connection's outbox, and wakes that connection once a round, so a bound on bytes is exact and many frames
share a write. A client that does not read is no longer read from, and at 128 MiB it is dropped.
Each shard has its own link to each peer and its own log, and bulk partitions have shards of their own,
so a block never queues ahead of a lease.

**Numbers.** The night, 3M tasks, 2,000 workers, three stores of four work shards, on a 32-core machine
that other work kept at a load near 30. CPU a task, all replicas together, in two runs:

| threads | µs | µs |
| --- | --- | --- |
| shards | 79.7 | 76.2 |
| sockets | 26.3 | 21.9 |
| log writers | 17.6 | 10.7 |
| checkpoints | 3.2 | 2.6 |

The shards' time is nearly all the kernel's. Small batches cost far more: paced at 25,000 tasks a second,
with a store paused on the way, sockets took 80 µs a task and writers 41. Nothing waits to fill a batch,
so an idle machine spends its cores on latency. Letting shards rest between polls was
[tried later, on separate machines](separate-machines.md), and gained nothing.

**How many shards.** With four shards a store on 32 cores, a night ran at 107,000 tasks a second and ended in a long
tail, as the busiest shard finished alone; with eight at 152,000; with sixteen no faster. A store now takes as many as
its share of the cores, rounded down to a power of two, and at most 16.

**A worker process's threads.** It took one for every four cores, so that four processes could share a machine with the stores. Alone on a machine of 8 cores it then had two, which cost a fifth of the night's rate.
It now takes every core, and `up` divides the cores among the processes that it starts. That rests on reasoning.

**Wrong guesses.**

- A status request first asked every shard and waited. Clients ask for status exactly when a store is in
  trouble, on the connection that carries their heartbeats. Now shards publish it, and nobody waits.
- Old entries were to be read on the runtime's shared pool. `raft-engine` caches a block for each thread,
  keyed by its position and not by its engine, so a thread that read two logs could return the wrong
  log's entries. Each log has one reader.
