# A worker holds its tasks still while a partition is slow

> Since then, its free slots [do not wait](bugs/idle-worker-stays-at-dead-partition.md) with them.

**Problem.** At load averages of 100 to 250, tasks ran twice with no fault. A partition that stalls counts few
ticks, so its leases live on. But the worker's clock runs, and after 4.7 s it stopped its tasks and gave them back. A round trip
of 2.35 s was enough, since that time, the *fence*, counts from when the last answered exchange was *sent*. The simulator's `--overload`
showed this in 86 of 200 seeds; the real runs' own events were not at hand, so that it was their only cause is a guess.

**Options.** Only the last was built (`5e917cd`).

- *A longer lease* would only move the cliff, and ten seconds for a reassignment leave little room.
- *Letting tasks run on* is right for results, but a task would then run in two places.
- *Holding them still* keeps both promises. A held task is not polled. It goes on when an exchange is answered in time, since a grant
  that is open has lost no lease, and it is stopped when the grant is closed or nothing has been answered for 10 s.

**Measured.** With the last, no seed of the first 300 ran a task twice. The price is that slots wait about 15 s, not 5, before they leave a partition that is really
down. **Programs are not held**: a stopped process keeps its locks and ports, which its next attempt may need. A grant that runs one is fenced at 4.7 s.
And a worker that alone gets no time for 5 s loses its leases, as it must.
