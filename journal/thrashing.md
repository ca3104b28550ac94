# Why one job could collapse without a fault

**Problem.** A job of 500,000 tasks, half of which read and delete files at random, fell to a fifth of its rate on 2,000 workers with the folders on tmpfs. On 32 AMD cores it also reran over 100,000 tasks. There were two causes. Every figure is of a single run.

## Too many tasks looked for names at once

The tables showed it, on twelve cores. When the second half became ready, 50,000 tasks were parked for their inputs within two seconds, and 20,000 commits soon joined them. Each task then parked about twelve times, and cost the stores 1,327 µs. The job took 71 s.

The messages of such a wave take more than two seconds to work off. A partition took another for down when its oldest batch was that old, even while batches were being confirmed. It then sent no walks, borrowed each name by itself, and let go of those that it had. Loans and trails also expire after a few seconds. All that makes more messages, so the queue never emptied.

These ran on ten quiet cores each, with switches in one build:

| | seconds | store µs a task |
| --- | --- | --- |
| silence counts from the last confirmation | over 60 | |
| that, and no task starts while a stream lags by 500 ms | over 60 | |
| both, and batches are resent after 4 s instead of 0.4 | over 60 | |
| both, and deltas may be sixteen times as large | 32 | 423 |
| the first, and at most 512 tasks of a partition fetch, instead of 4,096 | 25 | 349 |
| both, and at most 512 | 26 | 358 |
| at most 256, and a lag of 250 ms | 23 | 319 |

So the size of the wave decides, and holding back afterwards comes too late. A fixed bound of 512 would cap the rate where round trips are long, and let through an eighth as many tasks during an outage. So 640 may begin at once, and their number then grows by 256 a tick, up to the old bound. While a stream lags, no new task starts, unless fewer than 256 transactions are parked. It is since format 14.

## Each cold fetch woke a thread

On 32 cores the job still collapsed with a bound of 512, and stores fell silent. On tmpfs a read that must not wait always fails, so every fetch goes to a blocking thread, as with a cold cache. The socket and blocking threads then had 22% of all samples, nearly half of that in waking and switching, and 292 workers lost their sessions.

Small fetches now wait in one queue, and a thread reads on until it is empty. Those threads then had 12%, no worker lost a session, and the job ended within the 22 s that it was given, twice. So it did with reads on the spot, with only four such threads, or with hedging ten times as late. Without the queue it had not ended after 20 s.
A fetch that has waited for two seconds is refused, since its asker has gone elsewhere. And a fetch that waits for its credential's budget no longer holds up the renewals behind it on its connection.

These runs let only 256 tasks begin at once, and their limits ended them before they had printed their times or verified their files. The final constants were not timed. A debug build on twelve cores, at a load of 90, took 126 s and reran 56,000 tasks, so stores that are starved of CPU can still lose leases. A cold cache on a real disk was not tried.

Later, `ddf19c2d` and `b147a25d` ran the job alternately on 32 quiet AMD cores, with an operator's query each second. The old build took 56.5, 63.7 and 56.1 s, and reran 137,092, 143,853 and 138,534 tasks.
The new one, with the final constants, took 7.6, 9.0 and 8.8 s, and reran none. All six had the same digest.

## Twice the capacity

Sixteen nights offered 96,000 tasks a second to three stores that shared three cores. The figures are thousands of tasks done a second, in steps of ten seconds.

| | |
| --- | --- |
| one night, by `run` | 42, 44, 41, 37, 32 |
| sixteen, by `run`, before these changes | 46, 38, 27, 32, 36, 34, 33, 35, 31 |
| the same afterwards, with a memory limit of 1 GB | 38, 38, 32, 36, 33 |
| sixteen, by `submit`, before | 37, 19, 10, 9, 10 |
| the same afterwards | 22, 17, 16, 13, 11 |
| the same, with a sixteenth of new work's share of a full entry | 29, 15, 12, 10, 11 |

`run` holds back, and a reported fall from 32,000 to 18,000 in 151 s did not show in 90 s. `submit` does not hold back. The stores then save nearly all 96,000 tasks a second, and run a third of what they could, with no rerun or election.

**Since then, [every submitter yields to the stores' delay](pacing-by-delay.md).** A smaller share for new work cut the saving to 25,000 tasks a second, but no more tasks ran. We did not find out why. The submitters repeat a chunk that has waited for 5 s, so repeats may have used up the share. That change was not kept, and is in [the switches](spikes/thrashing-switches.patch).
