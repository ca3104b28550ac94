# Format 15 against `e2210dd9`, on one machine

**The question.** What have the fixes and the speed work cost the night, its shapes, real programs and functions?

**Method.** A fresh virtual machine of 32 cores ran nothing else. The builds took turns, the old one first, three times. Each round had new seeds and job files, which both builds ran. [The benchmarks](../../docs/benchmarks.md) have the commands.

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
