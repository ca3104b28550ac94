# Format 15 against `e2210dd9`, on one machine

**The question.** What have the fixes and the speed work cost the night, its shapes, real programs and functions?

**Method.** A fresh virtual machine of 32 cores ran nothing else. The builds took turns, the old one first, three times. Each round had new seeds and job files, which both builds ran. [The benchmarks](../../docs/benchmarks.md) have the commands.

## `6f69d696`, the release's figures

Both had the profile `dist`, and their own Python package. The first version, `a01566d`, had its `release`, and `--workers 2000 --worker-processes 4`. It runs no operator's query.
The seeds were 71917 to 71919. Every job was verified, and each night had one digest in all three builds. [One later fix of the worker](../bugs/leaving-thread-kills-anothers-function.md) was not timed.

**The host was noisy.** The cores waited for it for 45, 372 and 115 s in the old build's rounds, and for 611, 315 and 4 s in the new one's, which also held the peers and `a01566d`.
In the new build's first round, `xargs` too fell to between a quarter and two thirds of its rate.

Elections are the stores' log lines `leading` between a job's start and its report. The only one was in the old build's second `overwriting`. No night or shape had a rerun.
Functions ran through `bench/peer/calls.py`. Our calls one at a time had a cluster of their own.

| the night | `a01566d` | `e2210dd9` | `6f69d696` |
| --- | --- | --- | --- |
| thousand tasks a second | 105, 119, 122 | 197, 218, 257 | 289, 252, 311 |
| stores' CPU, µs a task | 104, 101, 98 | 83, 65, 62 | 64, 64, 60 |
| workers' CPU, µs a task | 40, 37, 34 | 32, 30, 29 | 29, 30, 28 |
| wait at p99, ms | 590, 524, 459 | 885, 590, 590 | 557, 508, 459 |

| a second | `e2210dd9` | the peer, after it | `6f69d696` | the peer, after it |
| --- | --- | --- | --- | --- |
| `mixed`, thousands | 45, 35, 46 | | 176, 185, 157 | |
| `sky-survey` | 138, 118, 137 | | 128, 106, 137 | |
| `overwriting` | 131, 122, 131 | | 132, 127, 130 | |
| `skewed-shuffle` | 128, 103, 131 | | 112, 95, 105 | |
| `all-to-all` | 74, 67, 87 | | 68, 64, 81 | |
| `sort` of 4 kB | 2,240, 1,909, 2,394 | 1,920, 1,646, 2,115 | 1,232, 1,993, 2,414 | 1,044, 1,676, 2,080 |
| its CPU, ms a task | 2.55, 2.87, 2.43 | 1.43, 1.63, 1.30 | 3.32, 2.89, 2.39 | 1.92, 1.68, 1.37 |
| `minimap2` | 282, 234, 325 | 418, 325, 475 | 182, 236, 285 | 262, 311, 383 |
| its CPU, ms a task | 24.6, 29.0, 20.9 | 17.8, 22.4, 15.7 | 32.2, 28.9, 24.4 | 26.5, 24.0, 19.4 |
| `sort` of 750 kB | 397, 368, 450 | 1,122, 1,010, 1,341 | 153, 367, 455 | 296, 1,021, 1,177 |
| its CPU, ms a task | 16.2, 17.0, 13.6 | 5.4, 5.7, 4.4 | 20.6, 16.6, 13.4 | 7.9, 5.7, 5.0 |
| empty functions | 13,394, 11,975, 12,944 | | 6,671, 11,221, 12,088 | 3,421, 4,033, 5,151 |
| a graph | 8,943, 7,348, 8,502 | | 2,506, 7,035, 8,171 | 2,891, 4,149, 5,113 |
| a chain | 560, 457, 496 | | 213, 452, 474 | 371, 473, 570 |
| one call at a time | 178, 155, 193 | | 120, 157, 172 | 328, 424, 494 |
| results of 1 MB | 488, 394, 500 | | 325, 415, 448 | 576, 708, 947 |
| results of 100 MB | 5.6, 4.2, 6.0 | | 5.7, 5.5, 6.4 | 43, 46, 55 |
| one result of 100 MB for many | 406, 334, 412 | | 258, 357, 356 | 877, 1,041, 1,269 |

**`skewed-shuffle` is slower in all three pairs, by 8 to 20%**, and most in the round in which the host was quiet. `4f19178e` was not slower. **`all-to-all` is slower in all three too**, by 4 to 8%, and `sky-survey` in two. None has been traced. We suspected the new table of lent directories, and were wrong: with that group of fixes, `0d3bcdcd` made 124,000 (119,000 to 149,000) a second of `skewed-shuffle`, and `28d74ace` without them 107,000 (83,000 to 112,000), in five alternating runs of release builds. So the loss may be older than the last fixes.

**Empty functions, the graph and the chain are slower in all three pairs.** Without the first round, they lose 6 to 7%, 4% and 1 to 4%. The programs' medians are lower too, but their ratios to `xargs` are no worse, so that is probably the host.

The night is faster in every pair, but the CPU a task is about the same in two of them, and the old build made 291,000 on another machine. So we do not claim the whole gain.

## `da5e6f05`, with the profile `dist`

The host was noisy. The loss in functions was traced to [a walk of the stack in every task](../bugs/naming-the-attempt-slows-functions.md), which was then fixed.

| a second | `e2210dd9` | `da5e6f05` |
| --- | --- | --- |
| the night, thousands | 197, 196, 224 | 278, 215, 275 |
| `sort` of 4 kB | 2,144, 2,114, 1,904 | 936, 1,770, 2,231 |
| `minimap2` | 280, 267, 212 | 226, 260, 252 |
| `sort` of 750 kB | 382, 374, 365 | 341, 371, 350 |
| empty functions | 13,003, 9,887, 12,738 | 9,238, 9,384, 10,235 |
| a graph | 7,838, 6,975, 6,893 | 5,778, 5,572, 6,340 |
| a chain | 438, 263, 549 | 395, 313, 364 |

## `4f19178e`, with the profile `dist`

The hypervisor held back the old build's first round: its cores waited for 233 s, against 2 to 18 s in the others. No run had an election or a rerun.

| a second | `e2210dd9` | `4f19178e` | the peer, after `4f19178e` |
| --- | --- | --- | --- |
| the night, thousands; seeds 22756 to 22758 | 160, 291, 301 | 267, 304, 314 | |
| its stores' CPU, µs a task | 88, 64, 62 | 68, 62, 60 | |
| its workers' CPU, µs a task | 32, 30, 29 | 33, 29, 28 | |
| its wait at p99, ms | 819, 590, 590 | 524, 442, 442 | |
| `mixed`, thousands | 50, 60, 51 | 163, 187, 172 | |
| `sky-survey` | 125, 168, 132 | 128, 152, 140 | |
| `overwriting` | 131, 130, 128 | 131, 130, 128 | |
| `skewed-shuffle` | 122, 107, 120 | 122, 123, 124 | |
| `all-to-all` | 80, 74, 77 | 68, 70, 80 | |
| `sort` of 4 kB | 2,416, 2,314, 2,260 | 2,327, 2,321, 2,196 | 2,006, 2,214, 2,020 |
| `minimap2` | 268, 318, 295 | 342, 326, 286 | 456, 444, 397 |
| `sort` of 750 kB | 354, 362, 393 | 436, 428, 368 | 1,141, 1,220, 1,126 |
| empty functions | 12,528, 12,734, 12,825 | 12,170, 13,047, 12,252 | 4,358, 4,634, 4,068 |
| a graph | 7,742, 8,403, 8,038 | 7,990, 7,633, 7,320 | 4,628, 5,116, 4,067 |
| a chain | 401, 507, 520 | 543, 487, 529 | 466, 585, 509 |
| one call at a time | | 177, 168, 171 | 394, 517, 444 |
| results of 1 MB | 312, 452, 421 | 458, 475, 440 | 869, 939, 763 |
| results of 100 MB | 4.9, 5.2, 5.3 | 6.0, 5.2, 6.3 | 47, 52, 45 |
| one result of 100 MB for many | 357, 372, 407 | 421, 378, 354 | 1,218, 1,442, 1,299 |

## `ae769f58`, with the profile `release`

The night had 2M tasks.

| a second | `e2210dd9` | `ae769f58` |
| --- | --- | --- |
| the night, thousands | 187, 272, 282 | 286, 265, 263 |
| `sort` of 4 kB | 2,257, 1,995, 2,018 | 2,277, 2,274, 2,093 |
| `sort` of 750 kB | 416, 398, 391 | 409, 390, 445 |
| empty functions | 12,004, 12,294, 11,905 | 10,347, 11,512, 13,534 |
| a graph | 8,280, 7,268, 7,762 | 5,798, 6,797, 7,717 |
| a chain | 520, 454, 458 | 474, 392, 450 |
| results of 1 MB | 505, 456, 465 | 413, 440, 532 |
| results of 100 MB | 6.2, 4.8, 5.1 | 6.4, 5.1, 6.7 |

**The graph is slower in five of these six pairs**, by 5% and 12% between the medians. `all-to-all` is slower in two of three, by 9%. Neither has been traced.
