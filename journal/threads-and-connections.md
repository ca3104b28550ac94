# A store's threads and connections

**The problem.** A partition's tables belong to one thread, and that thread must never wait: a stall of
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
so an idle machine spends its cores on latency. A short wait before waking a shard is untried.

**Wrong guesses.**

- A status request first asked every shard and waited. Clients ask for status exactly when a store is in
  trouble, on the connection that carries their heartbeats. Now shards publish it, and nobody waits.
- Old entries were to be read on the runtime's shared pool. `raft-engine` caches a block for each thread,
  keyed by its position and not by its engine, so a thread that read two logs could return the wrong
  log's entries. Each log has one reader.

**A worker's connections.** Workers opened one to every store whose files they read. A small fetch now goes over
one that is open, and a store without that partition passes it on. A worker keeps at most eight for calls and
eight for blocks, beyond those in use.

Breaking every connection of 2,000 workers three times (`bench/reconnect`, at a load of 110 to 280) reran 7,000
to 52,000 tasks in three runs. A broken connection turned the client to the next replica, so each worker shook hands
with every store. It now tries the same store once more: 2,075 connections, no election and no rerun, at a load of
200. A wrong guess was to accept only one connection in each round of the runtime, to shield the heartbeats; the
two worst runs had that. TLS resumption was not built, by reasoning: it helps neither a first connection nor one
to a store that has restarted, and those are the crowds.
