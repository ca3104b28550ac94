# A worker keeps few connections

> Since then, blocks go [straight to holders](holders.md), so the bound on their connections here no longer applies.

**Problem.** Nothing that a worker does should [grow with the cluster](thousand-nodes.md), but workers opened a connection to every store whose files they read. And when all connections break at once,
the handshakes must not cost elections or leases.

**Choice**, by reasoning. A small fetch now goes over
one that is open, and a store without that partition passes it on. A worker keeps at most eight for calls and
eight for blocks, beyond those in use.

**A broken connection.** Breaking every connection of 2,000 workers three times (`bench/reconnect`, at a load of 110 to 280) reran 7,000
to 52,000 tasks in three runs. A broken connection turned the client to the next replica, so each worker shook hands
with every store. It now tries the same store once more: 2,075 connections, no election and no rerun, at a load of
200. A wrong guess was to accept only one connection in each round of the runtime, to shield the heartbeats; the
two worst runs had that. TLS resumption was not built, by reasoning: it helps neither a first connection nor one
to a store that has restarted, and those are the crowds.

**The handshake.** In another trial, 2,000 workers that reconnected lost leases in two runs of four (1,745 and 383 of them), on a very busy machine. The suspect was the order in
which handshakes and heartbeats are served. The profile showed P-384 instead, the default of both `rcgen` and
`rustls`, for which `ring` has only generic code. With P-256 and X25519 (`b067957`) the stores spend about 2.5 CPU seconds on
it, within one second, where they had spent 14.5 over three. Three runs since had no election and lost no lease.
