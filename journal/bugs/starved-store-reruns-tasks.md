# A starved store fails queries, and tasks run again

**How it showed.** On separate machines at full load, where a host withheld 40% of one store's time. The first script paused a store nine tenths of the time, and never showed it.

**What does not show it.** Fourteen more runs, with 50 workers, a night of 60,000 tasks, 24 programs and a `tablestack sql` each second. One store shared a core with up to 64 spinners, as a whole or with only its sockets',
its replicas' or its SQL threads, or was paused for 90 to 1,500 ms with next to no time between. No task ran again, and no query failed, though one took 9 s.

**What does.** Sessions that are already open at that store, and 256 spinners. In five runs of seven a query failed, and in one other all twelve programs ran again. With 128 spinners, one run in four failed a query.

The script of `foreign-inputs-overrun-memory` meets this too, [on a machine that other programs fill](foreign-inputs-overrun-memory.md#its-elections): by hand-overs when starvation is mild, and by reruns when it is not.

**Cause.** A session's own store gives each partition 5 s for its snapshot, and here does not reach even itself in that time. A new `tablestack sql` goes to the store that answers first.
The reruns were not traced. A worker ends its programs after 4.7 s without a renewal, and a leader that gets just enough time for its heartbeats is not voted out. It has to hand over by itself, which takes time that it lacks.

**What was tried.** [Renewals are awaited for longer](late-renewals-thrown-away.md). An open session cannot move, and a longer wait would only move the point at which it fails.
Against the reruns, [followers could depose a leader](../slow-stores.md) whose entries stay uncommitted. That changes elections, and was not built.

**Fix.** Two rules.

- *A timeout blames a partition only if the query's own store was listening.* A statement that misses a partition starts again, until its own deadline, if its process has stalled or its own store has not answered in time.
  The first version watched only the process, and all eight sessions still failed: the script starves the store, and not its runners.
- *Waits of under 0.5 ms a turn are no starvation.* On separate machines, stores with little load had called themselves starved. We take the cause to be the network's tunnel, which runs on the same cores between turns of some
  tens of microseconds. That is reasoning, and has not been run on separate machines again.

The script is now `checks/attacks/starved-store`, and also requires that every session is answered afterwards. It passed four tries of four, and later eight of eight on `a93c3e07`. Its reruns were always rare, and were never traced, so those tries do not rule them out: at the old rate of one in seven, twelve would all pass one time in six. A hand-over now needs turns of [one thread](../own-links.md), and no longer of the socket threads too. A transaction that has begun to read can still lose its snapshot, and gets the error that asks for a retry.

**A wrong guess.** A leader whose pauses held up its hand-over was made to resign. In 32 scripted patterns of rare turns it was replaced after 0.9 to 3.6 s, with or without that rule, so the rule went again.
