# A worker holds tasks ahead of its slots

**Problem.** A slot was free from its task's end until the report had been committed and the next lease had come back: about 1.5 x (round trip + 2 commits).
With the night's tasks of 110 ms and a round trip of 13 ms, 57% of the slots were busy. No tuning reaches 90%.

**Choice.** A worker asks for a *reserve* of leases that hold no slot, and starts those by itself. A reservation is a lease with a flag, in its session's row. So cancelling, expiry, proofs and
commits are the same code for both, and a task that ran before the rows caught up commits straight from the reserve. The end of each entry promotes what fits.

| question | options | why |
| --- | --- | --- |
| Who sizes it? | A constant; the partition; **the worker** | It alone knows its round trip and how fast its tasks end, also across moves. It asks for two round trips of ends and two standard deviations, and at most 200 ms of work |
| How is a task recalled? | The partition asks, when it sees an idle slot; **the worker returns what has waited 400 ms** | A recall needs the worker's consent anyway, and no partition sees all idle slots. The timer needs no message, and bounds the wait whatever the cause |
| Is a slot idle elsewhere? | Ignore it; **ask** | A new shortage reserves nothing for two ticks, and nothing while a partition answers that its idle slots would do. Reserved tasks still count as wanted |
| Urgent tasks | Recall the reserves; **order them by priority** | A worker has a reserve only while its tasks end often, so the head of a reserve starts sooner than a recall would |
| A dead worker's reservations | Losses; free; **free once** | Any of them may have started. Each is *stranded*: it takes a real slot next time, where a death does count. So a poison task costs one more worker |
| A returned task | Reserved again; **stranded too** | Or a wide task would pass from reserve to reserve for ever. Its attempt is uncounted |
| Whose slots does a reservation take? | Its session's; **the worker's** | A worker that moves starts its new partition's tasks on slots that the old one has yet to release |

**Times.** The worker dates a task's start by its stamp, and measures the length on its monotonic clock. The stamp is early by the quickest one-way trip from a store. Adding half a round trip would be closer,
but a guess: the stamp is the only mapping under which a task's five times, and a slot's tasks, are always in order. The two new times are lapses of 4 bytes each, so the row grows from 112 bytes to 120.

**What failed.** The simulator found a task that was reserved for 2 s, and running all the while. It had taken a slot of an earlier session, and the worker had been sent on again before that slot was released.
So the slot was lent to a third session, and the task's own never had one to promote it with. Now a session that drains is lent the slots that its tasks occupy, before the current one gets any.

**Figures.** `bench/slots`, with 32 workers of 64 slots, three stores and 10 ms added to the round trip. The machine was shared, at a load of 100 to 150, with the stores at a high priority on 16 cores. Each job was verified.

| slots busy in mid-run | before | after |
| --- | --- | --- |
| `night`, three runs | 77.0, 54.4 and 77.9% | 98.0, 97.1 and 96.4% |
| `uneven`, without tasks of a whole worker, one run | 63.3% | 85.1% |
| `uneven`, one run | 56.3% | 67.3% |

The first `night` and both `uneven` runs are of a release build from before that mend, and the other two of a debug build after it. Without the high priority, at a load of 500, a commit took 100 ms,
and the gain was lost: 34.5 and 64.9% in two runs, against 49.9% in one run before.

**What remains.** What `uneven` loses to wide tasks has [an entry of its own](wide-tasks.md). So has [the moving of programs' files](short-programs.md).

## The rules in detail

A task goes to the fullest worker that it fits. Once a job's tasks have read and written over 64 KiB each on average, they go to [the least busy worker](spreading-bulky-tasks.md) instead.
A task of a higher priority goes ahead of every reserve, and [other partitions hear of it](urgent-tasks.md) within about 100 ms.
Within a partition and a priority, the owner that holds the fewest slots has the turn, and of its jobs the one that holds the fewest.

The partition records a task's `ready_at`, `leased_at` and `finished_at`. The worker measures `started_at` and `ended_at`, from the launch of a program or function until it leaves its slots.
Both times, and so `wait_p99_ms`, are early by the quickest one-way trip from a store.
