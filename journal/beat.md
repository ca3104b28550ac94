# Calls could gather from a third of the load

> Not adopted: [callers now say what may gather](steady-pace.md).

**Problem.** A night that does not saturate the stores costs them far more a task: 110 µs when paced, against 63 at full rate. The timer reached its 12 ms only at about 15,000 tasks a second on a thread.
An earlier spike of a fixed beat saved a fifth, but slowed jobs that borrow names by over a third.

**Conditions.** One quiet virtual machine of 32 AMD EPYC cores, with the data on its disk. Each variant is a switch in one build: [`spikes/beat.patch`](spikes/beat.patch), on `527aa8c3`.
There were three rounds, with the seeds 24620, 21153 and 16673. Every run was verified, and had no rerun. `monorepo` and `telemetry` are jobs of 70,000 tasks that use other partitions' names.

```sh
tablestack bench --sample-files 5000 --tasks 700000 --rate 120000 --seed $SEED   # paced
tablestack bench --sample-files 5000 --tasks 2000000 --seed $SEED                # full rate
tablestack bench --sample-files 5000 --tasks 500000 --shape chain --seed $SEED
```

| paced | store µs | worker µs | disk, kB | p99 wait, ms |
| --- | --- | --- | --- | --- |
| as before | 111, 109, 109 | 46, 45, 44 | 5.3, 5.3, 5.2 | 40, 47, 45 |
| **the timer is full at 128 kB in 50 ms, not 384** | 94, 91, 90 | 42, 41, 41 | 4.9, 4.9, 4.9 | 36, 38, 47 |
| workers linger for 11 ms, not 4 | 107, 110, 107 | 44, 45, 44 | 5.4, 5.5, 5.4 | 43, 38, 43 |
| both of those | 93, 92, 92 | 42, 41, 41 | 4.9, 4.9, 4.9 | 43, 40, 45 |
| threads of their own for connections between stores | 109, 103, 112 | 45, 44, 45 | 5.2, 5.0, 5.3 | 40, 294, 43 |
| all three, and two socket threads that nap for 1 ms | 87, 88, 88 | 40, 40, 40 | 4.9, 4.9, 4.9 | 36, 40, 45 |

| thousand tasks a second | as before | the fuller timer; but for `chain`, with lingering |
| --- | --- | --- |
| the night at full rate | 247, 247, 228 | 247, 243, 245 |
| `chain` | 89, 88, 86 | 88, 93, 96 |
| `telemetry` | 23.5, 24.3, 24.1 | 23.9, 26.6, 26.2 |
| `monorepo` | 13.1, 12.8, 13.2 | 12.7, 13.4, 13.5 |

**Choice.** The fuller timer alone. It saves a sixth of a paced night's store CPU, and nothing at full rate, where batches are large anyway.
Jobs that borrow names do not reach it: a trace showed 2 to 40 kB of calls on their threads in 50 ms, against 270 to 900 in the night. Partition messages do not pass the timer, so such a job still waits for it beside a night.

**What was not chosen.**

- *A timer that follows the number of calls.* By reasoning, it would not limit itself. Sixteen workers with chains of instant tasks make their 66 calls in 50 ms however long the timer is, so they would keep it full and wait for it. Bytes fall with the rate.
- *A timer that follows processor time.* It was not built. Jobs that borrow names use the most, and are the ones that must not wait.
- *Naps.* They gain about 4 µs more, and would need a rule that spares an idle cluster.
- *Threads for peers.* We guessed that heartbeats wait behind thousands of clients' tasks. In `shuffled` of 1M on 12 cores, under a load of over 100, there were 6, 1, 22 and 1 new terms without them, and 0, 8, 1 and 0 with them.
  The operator's query failed in all eight runs. At full rate on the quiet machine they changed nothing: 246, 240 and 261 thousand a second.
