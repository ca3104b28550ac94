# Leases are timed by ticks in the log

> Since then, [short pauses and repeated elections count too](stuttering-leaders.md).

**Problem.** A dead worker's tasks must run elsewhere within 10 s, and no task may run in two places. Yet a worker is also silent while its partition has no leader, and a failover should
rerun nothing. Safety must rest on no wall clock.

**Choice.** It is the starting design's, and rests on reasoning. No other was built.

- Liveness is per worker, not per task: one exchange renews all of a worker's leases on that partition.
- Silence is counted in *ticks*, which the leader logs every 100 ms, and a lease ends after 50. Time without a leader does not count, so a failover reruns nothing. Ticks add up across leaders,
  so repeated elections do not keep a dead worker alive.
- A new leader gives each worker 15 ticks to find it, once for each renewal. With the lease and an election, that stays under the 10 s.
- A worker stops its tasks 4.7 s after it *sent* the last exchange that was answered, which is before the partition can give them away.
- A result counts only under a live lease, so a late one does no harm.

**Measured.** In 100,000 seeds of [the simulator](../docs/simulator.md) at `8291d90`, the slowest reassignment with a minority harmed took 7.70 s.

**What failed.** A partition that stalls counts few ticks, but the worker's clock runs on, so on overloaded machines tasks ran twice with no fault. A worker now
[holds them still](holding-tasks.md) first. And a tick is an entry, which [cost a large idle cluster too much](idle-ticks.md).
