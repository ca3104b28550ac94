# Every submitter yields to the stores' delay

**Option 4 has been deleted, and option 3 stands alone.** [The last section](#on-sixteen-stores) says why. `ad488929` has its code.

**Problem.** Sixteen `submit`s at twice the capacity [cut the running tasks to a third](thrashing.md#twice-the-capacity), since `submit` never held back and saving tasks took the stores' time. And at the top rate the operator's query waits in the same queues as the night.

**Options.**

1. *A smaller share of each entry for new work.* It [failed](thrashing.md#twice-the-capacity). It would also slow users' files and mail, which are in the same class.
2. *Leaders report their queue's delay.* Not built. Much of the wait is between threads and on followers, where a leader's queue does not see it. The submitter already times its own calls.
3. *Hold back whenever answers are late.* It is kept for a job that is beyond its allowance, now for `submit` too. Alone it flickers: a saturated cluster's delay is 25 to 80 ms, around the threshold of 40.
4. *A limit on unfinished tasks that follows the delay*, as a congestion window does. Chosen, in `congestion.rs`.

The limit changes by up to a quarter each second, toward a delay of 25 ms. It grows instead while the rate is below 92% of what the job had without it, so a slow disk cannot throttle a job. It ends once it exceeds the allowance.

**What failed.**

- The limit began at the first late answer, before any task had ended. It then started at 64,000 tasks, fell to 26,000, and a night made 78,000 tasks a second against 107,000.
- In a model with a constant delay, the full rate was noted while it was still rising, and the job kept 77%. It is now noted only once it is level.
- The limit began only when the job was within a fifth above its allowance. `submit` shoots past that, and the bad night's overload did 0.65 of the capacity. It now begins anywhere above.

**Measured** before that last change, with switches in one build: nights of 4M on 32 quiet cores and tmpfs, in turn. The first round had a disturbed host.

| | thousand tasks/s | the query's median, ms | p99 wait, ms |
| --- | --- | --- | --- |
| no limit | 187, 262, 293 | 388, 225, 234 | 1,016, 590, 590 |
| a target of 25 ms | 193, 254, 278 | 202, 233, 194 | 279, 459, 393 |
| 12 ms, and a gain of 0.4 | 227, 303, 283 | 233, 241, 195 | 475, 590, 442 |

**Twice the capacity**, after that change, by the bad night's scene on nine stores and 16 quiet cores: 0.82 of 90,000 tasks a second, and 0.77 of 120,000. No task ran again. **That misses 0.9.**
The capacity is that of four jobs, and the sixteen submitters share the stores' cores. The scene lasts only 15 s, and the first seconds' flood is still being worked off. Next: sixteen jobs by `run` as a control, for 60 s, and the rate at which tasks are saved.

**The query misses its 100 ms**, and gains little. A night of 14 s ends before the limit has come down, and even at a delay of 30 ms the query takes 200.
On 16 busy cores it took 180 ms at three fifths of the top rate, so its own processes seem to wait for cores. Next: time the query's steps again in a night of 60 s.

## On sixteen stores

Four jobs of 5M ran on sixteen stores of 4 cores, with 2,000 workers. These are single runs, in this order, on the same machines and files, and they were not verified. The first two are one build with a switch, and have [even leaders](even-leaders.md).

| | thousand tasks/s | the query's median, ms | p99 wait, ms | log writers, µs a task | stolen, µs a task | sixteen `submit`s offer 700,000 a second: thousand done |
| --- | --- | --- | --- | --- | --- | --- |
| with the limit | 290 | 570 | 560 | 13.0 | 20 | 308 |
| without it | 310 | 730 | 1,250 | 10.2 | 20 | 300 |
| `ddf19c2d` | 333 | 740 | 1,020 | 8.8 | 14 | not run |

The limit cost more than a twentieth of the rate, and the query still missed its target five times over. Shorter queues mean smaller batches, which the log writers' time shows.
Overload does not need it: without it, 0.97 of the capacity was done. The earlier 0.8 probably came from submitters that shared the stores' cores.
The price is the wait of the slowest 1% in a saturated cluster, and a backlog that grew by 20,000 tasks a second under overload, where the limit held it level.
