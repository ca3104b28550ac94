# The engine: our own tables on `raft` and `raft-engine`

> Since then, [a log of our own](one-log.md) has replaced `raft-engine`. The tables and `raft` stay.

**Problem.** The night needs 150,000 durable, replicated tasks a second, with mail and files, at 50 µs
of store CPU each. The first choice was to put our procedures inside an existing database. Throwaway
programs, kept in [`spikes/`](spikes), tried each one that installs from a public registry.

**The work**, the same for all: three servers on 7 cores, a commit fsynced on a majority where the
engine can. `submit` inserts 32 tasks; `exchange` records 32 results under their leases, moves 8
messages for 3 tasks, and leases 32 more. No sleeps, files or contention, and nothing across partitions.
The table is of 48 workers on a quiet machine, except for Tarantool. The spikes' own pages have earlier runs, on a busy machine and with other settings, so their figures differ.

| engine | thousand tasks/s | CPU µs a task | after `kill -9` | why not |
| --- | --- | --- | --- | --- |
| Apache Ignite 3.1 | 12.8, 12.2, 12.1 | 502, 523, 528 | 4.3 to 5.7 s, tuned | keeps the promises, but the night would take about 80 cores before any file |
| VoltDB Community 10.0 | 123, 134, 139 | 47, 44, 42 | 0.6 s | no log in this edition; the last of three servers still took a write; AGPL |
| PostgreSQL 15 | 70, 76, 72 | 89, 83, 87 | no failover of its own | no partitioning; a minority still answers reads |
| Tarantool 2.6 (busy machine) | 34, 38, 40 | 115, 113, 107 | no election | a 2-of-3 quorum hung; showed rows that it then rolled back |
| **`raft` + `raft-engine`, our tables** | **767, 872, 818** | **4.1, 3.7, 3.8** | 1.0 to 1.7 s | chosen |

`openraft` tied with `raft` at saturation, but took 3.3 to 3.7 s to fail over, used seven times the CPU
when idle, and is harder to simulate. Hazelcast's free edition was ruled out from its documentation,
and no FoundationDB server was found to install.

**Choice.** We write the tables, the procedures and what crosses partitions. Consensus, the log, SQL,
TLS and serialization are libraries.

**What the winning row hides.** It has no checkpoints, TLS or SQL, and its workers share a few
connections. It showed room, not a result: [the first whole system](kernel-cost.md) spent about 100 µs on a task.

**Wrong guess.** We expected consensus to be the cost. The tables were: with `BTreeMap`s the spike took
three times the CPU that it did with paged rows. And hot rows are real: PostgreSQL, with one task a
transaction on 4 worker rows, did 2,269 tasks a second.
