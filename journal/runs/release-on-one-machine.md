# Release 0.2 on one machine

Each section had a fresh virtual machine of 32 cores, which ran nothing else. The hosts had other tenants, so compare figures only within a section:
the same build made 153,000 tasks a second on one machine, and 248,000 on another. Two builds took turns, three times each. The runs are in order, and each was verified.

## Walks, the steady pace and one log

`8255b81f` has none of the three, and `dfeb4493` has all. [An earlier pair](../sixteen-stores-again.md#on-one-machine) lacks only the walks. Each run had a seed of its own.

| shape | tasks | thousand tasks a second, old | new | median store µs, old | new |
| --- | --- | --- | --- | --- | --- |
| `night` | 6M | 191, 256, 248 | 274, 221, 273 | 67 | 63 |
| `renames` | 400,000 | 194, 203, 192 | 205, 191, 211 | 78 | 76 |
| `hot-directory` | 400,000 | 172, 178, 171 | 191, 168, 205 | 83 | 83 |
| `shuffled` | 400,000 | 127, 119, 118 | 135, 119, 132 | 94 | 80 |
| `foreign-reads` | 300,000 | 101, 93, 94 | 103, 103, 108 | 131 | 120 |
| `monorepo` | 100,000 | 10.7, 10.8, 12.0 | 54, 57, 59 | 1,122 | 275 |
| `telemetry` | 100,000 | 25, 23, 25 | 83, 89, 99 | 605 | 185 |
| `studio` | 100,000 | 33, 29, 32 | 44, 49, 45 | 400 | 275 |
| `bytes` | 4,000 | 0.52, 0.59, 0.59 | 0.71, 0.49, 0.71 | 7,493 | 5,238 |

The ranges are apart only for the four shapes that read foreign names. The median p99 wait rose by 31% for `bytes`, and by 17% for `hot-directory`, within their spreads.

## Against the first version

`a01566d` and `2ebd6b4a` ran the same nights of 6M tasks, with the seeds 294933, 259285 and 794852. Only the new build has the operator's query.

| | `a01566d` | `2ebd6b4a` |
| --- | --- | --- |
| thousand tasks a second | 79, 75, 96 | 136, 124, 149 |
| store µs a task | 116, 110, 95 | 72, 77, 63 |
| worker µs a task | 39, 43, 38 | 39, 42, 35 |
| kB written a task | 8.4, 8.0, 8.2 | 4.8, 4.8, 4.8 |
| p99 wait, s | 0.98, 1.11, 0.98 | 0.82, 1.11, 1.11 |

The medians differ by 1.73 times, and the bytes written by 1.72. Both builds wrote 590 to 790 MB/s, which suggests that the disk was the limit. We did not watch it.

`2ebd6b4a` alone then ran these on that machine:

| | runs |
| --- | --- |
| 9M tasks, paced at 150,000 a second: thousand tasks a second | lost, 110, 114 |
| their p99 wait, ms | lost, 688, 655 |
| a chain's hop within a partition; across partitions, ms | 1.23, 1.16, 1.12; 2.92, 2.15, 2.02 |
| `bench/failover kill --rate 150000 --seconds 24 --at 8 --lasts 8`: the longest stall, s | 0.88, 0.28, 0.19 |
| back to 90% of the pace, s | 0.6, 0.4, 0.4 |
| the end of the last second below 90%, s | 15.6, 15.8, 1.2 |
| the worst second's share of the pace | 0.66, 0.77, 0.81 |
| tasks that ran again | 4,651, 3,858, 3,294 |
| `bench/waiting-jobs`: store µs to run a task of one job; of 10,000 jobs | 38, 33, 29; 141, 92, 88 |
| store µs to submit it, with a command for each job | 5, 4, 4; 1,370, 1,106, 1,051 |

The first paced run's figures are lost because our time limit ended it, after it had printed its digest. The other two fell behind their pace, at 520 to 540 MB/s.

**A wrong measure.** `bench/failover` had reported a stall of 15 s with no fault. A paced job now [uses few partitions](../partitions-in-use.md), and now and then gives the others a few tasks.
The script took their idle time for a stall. It now counts a gap only while the partition has a task that is ready or running.

## What the last fixes cost

`1a54f9b9` adds a second directory to each batch of the log, and the cluster's clock in workers, among other fixes. Each pair shared a seed: 313922, 372373 and 863131.

| shape | tasks | thousand tasks a second, `2ebd6b4a` | `1a54f9b9` | median store µs, old | new |
| --- | --- | --- | --- | --- | --- |
| `night` | 3M | 178, 233, 212 | 238, 230, 203 | 71 | 66 |
| `mixed` | 200,000 | 44, 36, 37 | 39, 37, 36 | 332 | 328 |
| `hot-directory` | 400,000 | 188, 199, 179 | 183, 186, 186 | 86 | 84 |
| `foreign-reads` | 200,000 | 77, 82, 75 | 77, 79, 78 | 152 | 150 |
| `monorepo` | 100,000 | 53, 34, 50 | 54, 57, 55 | 296 | 274 |
| `bytes` | 3,016 | 0.71, 0.82, 0.52 | 0.66, 0.82, 0.57 | 5,879 | 5,902 |

A hop took 1.07, 1.09 and 1.21 ms before, and 1.09, 1.14 and 1.13 afterwards. No night had an election or a rerun. Only the median of `bytes` fell by over a twentieth, within its spread.

`bench/peers --only tablestack ray` gave `1a54f9b9` 379,000, 362,000 and 386,000 tasks a second on seven cores, and Ray 2.61 4,720, 4,520 and 4,510. Our runs lasted only 5 s.

**A month in too little memory collapsed.** `bench/month --tasks 300000 --memory-limit 1G` ran once, on `1a54f9b9`, with a third of the script's usual memory and all its 2,000 workers.
After night 25 a store held 1,022 MiB. Night 26 made 6,203 tasks a second, at 1,687 store µs, with 27,295 reruns. Those 26 nights were verified, and then our limit of 300 s ended the run.
We have not looked for the cause.

With the usual 3G, `bench/month --tasks 500000` ran once on `6c3efe7e`, on another and very noisy machine. All thirty nights were verified, with no rerun. The first three made 55,000 to 91,000 tasks a second, and the last three 129,000 to 147,000.
From the fourth night on, the fullest store held 1,759 to 2,078 MiB. Our time limit ended the run before it had reported its queries and restarts. Thirty nights of 2M have never been run.

## Against the previous release

`4637c3a` and `4d1c382a` ran the same jobs, with the seeds 200420, 415101 and 61989. Each pair of nights had one digest, and no rerun.

| the night of 6M | `4637c3a` | `4d1c382a` |
| --- | --- | --- |
| thousand tasks a second | 142, 167, 189 | 129, 174, 161 |
| store µs a task | 95, 75, 70 | 70, 70, 68 |
| worker µs a task | 36.5, 35.7, 32.6 | 38.8, 37.3, 36.8 |
| kB written a task | 6.66, 6.13, 7.88 | 4.72, 4.72, 4.70 |
| peak bytes of memory a task, on a replica | 670, 726, 697 | 604, 646, 633 |
| p99 wait, s | 9.96, 7.60, 7.08 | 1.11, 0.79, 0.85 |
| the operator's query, median ms | 496, 308, 368 | 386, 427, 459 |
| elections, as the rise of all partitions' terms, hand-overs included | 0, 11, 2 | 3, 1, 2 |
| seconds that the host withheld, with the shapes | 284, 38, 6 | 16, 21, 12 |

**The night's rate has not gained.** Both builds begin fast, and slow down after 6 to 11 s. On another machine, a night of 3M made 203,000 to 238,000 tasks a second.
[Such disks are slow to find new space](../spare-log-files.md), which may be the cause. Bandwidth alone is not: the old build wrote 950 to 1,490 MB/s, and the new one 610 to 820.

| shape | tasks | thousand tasks a second, old | new | median store µs | worker µs | p99 wait, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 200,000 | 19, 27, 26 | 44, 43, 41 | 493 → 287 | 357 → 218 | 7,078 → 4,063 |
| `hot-directory` | 400,000 | 85, 168, 178 | 199, 194, 192 | 86 → 81 | 44 → 45 | 1,376 → 623 |
| `shuffled` | 400,000 | 92, 116, 127 | 128, 130, 132 | 94 → 82 | 39 → 40 | 721 → 393 |
| `foreign-reads` | 200,000 | 75, 72, 75 | 79, 76, 82 | 160 → 149 | 84 → 94 | 123 → 94 |
| `monorepo` | 100,000 | 9.6, 10.7, 11.6 | 56, 55, 53 | 1,106 → 275 | 179 → 100 | 5,243 → 221 |
| `studio` | 100,000 | 27, 28, 30 | 48, 46, 46 | 414 → 270 | 89 → 83 | 918 → 139 |
| `bytes`, on 8 workers | 3,000 | 0.46, 0.33, 0.38 | 0.70, 0.58, 0.54 | 16,487 → 5,853 | 3,313 → 3,780 | 86 → 1,442 |

Only `mixed` misses its bound, with 4.6 s against 2.9. Four medians lost over a tenth: the operator's query, the workers' CPU in `foreign-reads` and `bytes`, and the wait in `bytes`. We do not know why that wait grew.

A hop within a partition took 1.33, 1.28 and 1.29 ms before, and 1.20, 1.23 and 1.08 afterwards. Across partitions it took 2.93, 2.80 and 3.10 ms, and then 2.35, 2.42 and 2.10.
Three nights of 3M on the new build, paced at 150,000 a second, had p99 waits of 172, 377 and 47 ms.

## Features

These are seconds, at `2ce7025e`. The scripts' other flags had their defaults.

| script | | runs | the control's runs |
| --- | --- | --- | --- |
| `variants --chunks 400` | against `xargs` | 11.5, 11.8, 11.7 | 9.7, 10.0, 10.2 |
| | against HyperQueue 0.22.0-dev | | 10.3, 10.1, 10.0 |
| `programs --slots 1` | `true` | 2.61, 2.38, 2.46 | 0.91, 0.84, 0.94 |
| | a shell pipeline | 2.33, 2.40, 2.44 | 1.45, 1.47, 1.53 |
| | `sleep 0.1` | 3.22, 3.23, 3.25 | 3.06, 3.06, 3.06 |
| `programs --slots 8` | `true` | 3.46, 3.54, 3.30 | 5.06, 5.09, 4.87 |
| | a shell pipeline | 2.89, 2.92, 2.89 | 2.81, 2.83, 2.79 |
| | `sleep 0.1` | 3.30, 3.29, 3.30 | 3.08, 3.07, 3.07 |
| `shared-input --ways overlay` | | 6.18, 6.01, 5.98 | 5.19, 5.10, 5.00 |
| `reuse --hundreds 200` | unchanged, against the first run | 1.12, 1.20, 1.01 | 4.11, 6.35, 6.67 |
| | 2% changed | 1.06, 1.13, 0.91 | |
| `tools --chains 50` | unpacking 2,624 entries | 25.2, 24.4, 22.6 | 0.23, 0.18, 0.21 |
| | appending to 400 MiB | 0.071, 0.008, 0.009 | 0.001, 0.001, 0.002 |
| | Snakemake | 3.46, 3.52, 3.42 | 3.05, 3.07, 3.08 |

[`interfaces.jsonl`](../../bench/results/interfaces.jsonl) has the runs of `bench/interfaces`. Its worst gap is for many small files. The command line batches them, and saves 1,000 in 0.06 s, where Python takes 2.4 s and the mount 7.2.
An array of `sbatch` also takes ten times as long as one of `exec`.
