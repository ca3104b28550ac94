# Renewals that took over 2 s were thrown away

**How it showed.** By reading, in search of the causes of `starved-store-reruns-tasks`. In the simulator, a worker whose every answer came 3 s late held its task again and again. A program would have been ended, and run again.

**Cause.** A worker sends [renewals](../overload.md) beside an overdue exchange, and gave each up after 2 s. So they were of no use just when they were needed: beyond a round trip of 2.35 s, which exchanges alone cannot bridge.

**Fix.** A renewal is awaited for 3.7 s. With one sent each second, that is the longest round trip at which the leases can be kept.

**Test.** `a_task_runs_on_while_every_renewal_takes_three_seconds` in the simulator.

**Cost.** A worker has up to four renewals in flight at a partition that is late, not two.

**What remains.** A longer round trip still ends programs, and so does an election that takes several slow syncs (`slow-disks-rerun-tasks`). A worker cannot tell either from being cut off, and must then stop before its lease can end.
A longer lease would break the 10 s for a dead worker's tasks. What might do is a renewal that needs no leader and no disk, on the word of a majority about the ticks in their logs. It was not built.
