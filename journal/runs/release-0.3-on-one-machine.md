# Release 0.3 on one machine

Each section had a fresh virtual machine of 32 AMD EPYC cores, which ran nothing else. The hosts had other tenants, so compare figures only within a section.
The builds took turns, three times each. The runs are in order, and none is left out.

## Real tasks

`ddf19c2d` has its own profile `release`, which is today's `dist`. `e2210dd9` has `dist`. Each had its own Python package, and both ran the newer scripts.
Everything was pinned to cores 0 to 7, in a network namespace with only loopback, with the folders on disk. The host withheld 2, 63 and 28 s from the old build's rounds, and 36, 16 and 13 s from the new one's.

| `bench/programs`, tasks a second | `ddf19c2d` | `xargs` beside it | `e2210dd9` | `xargs` beside it | HyperQueue |
| --- | --- | --- | --- | --- | --- |
| `sort` of 4 kB | 1,535; 786; 1,406 | 1,841; 1,274; 1,628 | 2,277; 1,944; 1,835 | 2,036; 1,812; 1,518 | 391; 224; 335 |
| its CPU, ms | 3.62; 5.06; 3.80 | 1.50; 1.84; 1.67 | 2.42; 2.95; 3.13 | 1.37; 1.56; 1.81 | |
| `sort` of 750 kB | 210; 205; 199 | 1,011; 963; 913 | 437; 348; 315 | 1,156; 888; 907 | 345; 213; 294 |
| its CPU, ms | 20.1; 20.3; 20.9 | 5.5; 6.0; 5.9 | 15.2; 18.1; 18.3 | 4.7; 6.3; 6.2 | |
| `minimap2` | 245; 195; 196 | 338; 285; 290 | 291; 216; 215 | 412; 283; 292 | 271; 209; 219 |
| its CPU, ms | 28.5; 33.4; 34.6 | 22.0; 25.6; 25.7 | 24.3; 32.3; 33.0 | 18.1; 25.9; 25.3 | |

**`minimap2` has hardly gained**: 0.68 to 0.72 of `xargs` before, and 0.71 to 0.76 now.

HyperQueue 0.27 is the server and one worker of eight cores that its Python package embeds, since neither PyPI nor conda-forge had the `hq` command. It ran the same commands, with no logs.
Its wait polls once a second, so its time ends at the last output's time of modification. Its outputs were counted, but not compared.

| `bench/peer/calls.py`, a second | `ddf19c2d` | `e2210dd9` | Ray, after the new build | Dask, after the old |
| --- | --- | --- | --- | --- |
| `one_by_one` | 146; 83; 76 | 158; 122; 141 | 457; 268; 315 | 92; 94; 93 |
| `chain` | 162; 99; 126 | 494; 347; 338 | 541; 483; 376 | 183; 184; 181 |
| `empty` | 6,841; 5,287; 5,382 | 12,538; 10,175; 10,210 | 4,097; 3,175; 2,917 | 711; 780; 677 |
| of those, submitted | 7,016; 5,407; 5,492 | 12,770; 10,660; 11,373 | 6,216; 5,238; 5,207 | 2,990; 3,125; 3,370 |
| `graph` | 2,589; 1,612; 2,165 | 7,251; 5,697; 5,419 | 3,524; 3,213; 3,095 | 598; 631; 500 |
| `shared_100MB` | 7.6; 6.0; 6.1 | 394; 329; 318 | 960; 959; 932 | 282; 344; 251 |
| `1MB` | 178; 144; 146 | 453; 386; 375 | 640; 580; 691 | 292; 304; 218 |
| `100MB` | 2.3; 1.8; 1.8 | 5.3; 4.9; 4.6 | 37.2; 44.0; 42.1 | 75.8; 53.3; 66.2 |
| `empty`, with the client on cores 8 to 15 | 9,062; 6,053; 5,777 | 14,033; 10,646; 11,962 | 3,854; 3,826; 3,462 | |
| of those, submitted | 9,677; 6,208; 5,910 | 17,453; 11,352; 12,454 | 5,483; 5,524; 5,519 | |

Dask ran a tenth as many empty calls. "Submitted" ends when `submit` has returned, and not when the calls are saved.
[The earlier 26,000 submitted calls a second](../python-values.md#a-second-pass) did not return, and neither did Ray's 13,000. We do not know why; the ratio is about the same.

| tasks a second | `ddf19c2d` | `e2210dd9` |
| --- | --- | --- |
| Nextflow 24.10.0, 300 tasks of `echo`, through `sbatch` | 33.5; 28.0; 28.2 | 32.0; 30.5; 34.6 |
| with `process.array = 50` | | 75.6; 65.9; 55.5 |
| its local executor | | 115; 125; 107 |
| `generate programs --tasks 12000`, on one worker of eight slots | 1,033; 803; 792 | 1,080; 1,352; 1,339 |
| its CPU, ms | 6.1; 7.2; 7.5 | 5.5; 4.9; 5.0 |
| its seeds | 1628; 227649; 747518 | 624986; 613928; 694795 |

Nextflow had `executor.pollInterval = '100ms'`. Its time runs from the first `.command.sh` to the last output, so it leaves out Java's start. All 300 outputs were checked.
The new build's `verify --run-programs` checked all six nights.

## The loop

`bench/builds` on `baa2ca8c`, in three fresh copies. Every test of `scripts/quick` passed each time. `ddf19c2d` has no such loop, and was not run.

| seconds | runs | [at `b0b95d42`](../build-times.md) |
| --- | --- | --- |
| the README's first command | 222, 216, 228 | 218 |
| a release binary after an edit of the scheduler | 71, 64, 72 | 59 |
| of the store | 53, 54, 56 | 43 |
| `scripts/quick`, from nothing | 124, 136, 132 | 106 |
| after an edit of the scheduler | 68, 62, 64 | 44 |
| of the store | 42, 45, 43 | 29 |

All meet their targets, but the last two have grown by half, on another machine.

## Runs of calls on one partition, which was dropped

**Problem.** The graph was the row nearest below its target, and one call took 7 ms where a chain's hop takes 3. By the code, and not by a trace, both pay for the same thing.
A call without a predecessor goes by its hash, so a lone call usually needs the worker to change partitions, and a graph's neighbours are apart.

**Tried.** [A patch](../spikes/runs-of-calls.patch) gives each run of consecutive calls one home. It ran on the loop's machine, with the profile `release`, in a random order within each round.
The last eleven rows are of shapes that it was not made for. "Eight" has eight workers of four slots and 16 partitions, and the others have `LocalCluster()`.

| a second | by hash | runs of 16 | of 64 | of 256 | Ray |
| --- | --- | --- | --- | --- | --- |
| `one_by_one` | 135; 149; 160 | 201; 203; 236 | 283; 263; 204 | 192; 296; 211 | 468; 452; 505 |
| `chain` | 451; 423; 544 | 420; 417; 506 | 488; 562; 442 | 389; 578; 477 | 554; 537; 564 |
| `empty`, thousands | 12.0; 11.9; 12.2 | 11.7; 11.0; 12.1 | 12.4; 12.3; 12.1 | 11.5; 13.4; 12.0 | 4.5; 4.3; 4.7 |
| `graph`, thousands | 7.3; 7.5; 7.8 | 8.2; 7.6; 8.1 | 8.9; 7.9; 7.8 | 7.2; 8.6; 8.0 | 4.8; 4.2; 4.3 |
| `shared_100MB` | 394; 390; 376 | 369; 388; 373 | 381; 374; 356 | 349; 418; 340 | 1,155; 1,004; 986 |
| `1MB` | 447; 424; 474 | 451; 457; 450 | 487; 455; 464 | 444; 467; 448 | 767; 724; 691 |
| `100MB` | 5.1; 5.0; 4.4 | 4.7; 5.3; 4.9 | 5.3; 4.8; 4.4 | 5.1; 4.8; 4.4 | 47; 45; 46 |
| a random graph, thousands | 6.1; 5.8; 5.6 | 5.4; 6.1; 6.1 | 5.9; 5.7; 5.4 | 6.6; 6.6; 6.4 | |
| a tree of sums, thousands | 7.9; 7.8; 7.8 | 8.1; 8.4; 7.6 | 8.9; 8.1; 8.4 | 9.3; 9.5; 8.5 | |
| `map`, thousands | 14.7; 14.7; 15.1 | 14.3; 13.1; 14.4 | 14.8; 14.6; 14.2 | 14.9; 14.2; 14.4 | |
| waves of 32 sleeps of 50 ms | 135; 134; 134 | 135; 133; 134 | 135; 134; 135 | 136; 133; 135 | |
| 600 sleeps of 20 ms | 354; 355; 362 | 356; 359; 349 | 360; 352; 340 | 366; 355; 362 | |
| eight: the random graph, thousands | 2.5; 2.5; 2.4 | 2.5; 2.5; 2.7 | 3.2; 2.7; 2.7 | 3.9; 3.0; 3.8 | |
| eight: the tree, thousands | 3.7; 3.4; 3.3 | 4.0; 4.2; 4.4 | 4.8; 4.6; 4.5 | 6.0; 5.1; 5.5 | |
| eight: `map`, thousands | 9.3; 8.6; 8.5 | 8.4; 8.9; 9.1 | 9.3; 8.3; 8.1 | 10.4; 8.7; 9.8 | |
| eight: the waves | 288; 270; 290 | 224; 221; 199 | 223; 235; 208 | 239; 296; 266 | |
| eight: the sleeps | 1,290; 1,212; 1,264 | 1,225; 1,240; 1,234 | 1,273; 1,153; 1,217 | 1,143; 1,074; 1,211 | |
| eight: one by one | 163; 157; 144 | 203; 189; 212 | 285; 213; 196 | 286; 226; 279 | |

**Dropped.** Runs of 256 gain 40% for one call and 7% for the graph, which brings neither to its target. They cost tasks that take real time on several workers a tenth, and shorter runs cost the waves a fifth.
The likely cause is that a partition gathers workers more slowly than sixteen do. That would be worse on a large cluster, where it was not tried.
A narrower rule is untried: only a call that is submitted while none is pending goes where the last one went.

The column "by hash" is also a second measurement of the release, on a steadier host. Against Ray it has **2.7** for empty functions, **1.8** for the graph, 0.81 for the chain, **0.32** for one call, and **0.58** to 0.69 for 1 MB.

## The rate run

`ddf19c2d` and `5aa48d93` (`dist`) ran the same files through `tablestack bench --job FILE --sample-files 500`. Each pair had one digest. Every finished run was verified, and had no rerun.
Elections are the rise of the sum of all partitions' terms. The folders were on tmpfs, except where it says disk.

**The host withheld 421, 6 and 372 s from the old build's rounds**, and 11 to 13 s from each of the new one's. So the second round is the fair one, and the medians of the shapes flatter the new build.

| the night of 6M; seeds 122167, 498117, 69784 | `ddf19c2d` | `5aa48d93` | `ddf19c2d`, disk | `5aa48d93`, disk |
| --- | --- | --- | --- | --- |
| thousand tasks a second | 156, 282, 282 | 276, 296, 279 | 121, 157, 139 | 136, 148, 155 |
| store µs a task | 98.0, 67.2, 65.5 | 67.3, 63.5, 67.2 | 73.6, 64.1, 63.4 | 64.9, 62.9, 58.7 |
| worker µs a task | 41.4, 33.7, 33.6 | 31.7, 29.5, 31.8 | 41.4, 35.4, 35.4 | 31.8, 30.8, 29.4 |
| p99 wait, ms | 721, 590, 590 | 590, 590, 623 | 852, 786, 852 | 1,245, 1,180, 1,311 |
| the operator's query, median ms | 498, 255, 251 | 294, 207, 268 | 416, 374, 455 | 477, 428, 386 |
| its slowest, ms | 668, 594, 577 | 547, 518, 510 | 911, 783, 1,018 | 967, 993, 681 |
| elections | 0, 0, 0 | 0, 0, 0 | 0, 2, 0 | 0, 0, 0 |
| kB written a task | | | 4.74, 4.81, 4.75 | 4.76, 4.78, 4.76 |

**The night's rate, its CPU and the query all miss their targets.** Only the workers' CPU has clearly fallen, by 6 to 13%. **On disk the p99 wait has grown by half**, in every pair, and we do not know why.

| shape; seeds | thousand tasks a second, old | new | store µs, old | new | worker µs, old | new | p99 wait in ms, old | new |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `sky-survey`; 268822, 797589, 698029 | 64, 66, 51 | 147, 164, 160 | 265, 299, 330 | 100, 91, 106 | 70, 66, 84 | 35, 35, 34 | 983, 1,180, 1,573 | 983, 688, 426 |
| `overwriting`; 213548, 89193, 792744 | 28, 39, 25 | 131, 132, 131 | 656, 554, 697 | 84, 80, 85 | 94, 74, 105 | 28, 27, 28 | 442, 328, 524 | 35, 33, 39 |
| `skewed-shuffle`; 305370, 774185, 538988 | failed | 133, 131, 109 | | 140, 139, 165 | | 31, 30, 35 | | 786, 1,114, 1,180 |
| `all-to-all`; 886853, 573117, 419169 | 35, 57, 35 | 68, 85, 80 | 496, 342, 508 | 201, 180, 192 | 95, 74, 94 | 47, 45, 46 | 1,245, 1,311, 1,245 | 688, 754, 688 |
| `mixed`; 618302, 835564, 218210 | 49, 41, 53 | 173, 167, 169 | 262, 329, 257 | 52, 53, 51 | 197, 266, 190 | 36, 38, 37 | 3,539, 4,456, 3,146 | 442, 442, 459 |

The only election was in the old build's first `sky-survey`. In `skewed-shuffle` its operator's query twice found partition 0 silent, and the third run passed our limit of 60 s.
`ef09bce7`, which we took to behave as `ddf19c2d`, [made 95,000 to 108,000 there](../following-names.md), and 55,000 to 76,000 in `overwriting`. It has the cure of a scattered job's collapse (`133e6703`), so it is probably no stand-in for these shapes.

## The first version was not measured

`a01566d` got six runs on two machines, and all ran into our time limits. **The mistake was ours**: its `bench` starts 4 workers by default, and not 2,000. It needs `--workers 2000 --worker-processes 4`.
The first three runs kept only their last line of errors, so we took them for slow verification, and made the mistake again with a smaller job. [The last true comparison](release-on-one-machine.md#against-the-first-version) is from before 0.2.

With those flags, three pairs of 6M tasks ran in turn on tmpfs, all verified. `a01566d` made 104,000, 117,000 and 118,000 tasks a second, and the `dist` build of `5aa48d93` 287,000, 292,000 and 294,000. The host held back the first run.

The new builds' runs beside the failed ones, on tmpfs, all verified and with no election or rerun:

| | seeds | thousand tasks a second | store µs | worker µs | p99 wait, ms | the query, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `5f66d074`, 6M | 472861, 8646, 477684 | 214, 298, 263 | 78, 63, 67 | 32, 29, 31 | 1,016, 590, 590 | 391, 264, 271 |
| `5f66d074`, 1.5M paced at 150,000 a second | 969834, 820287, 117925 | 130 each, with the tail | 63, 66, 67 | 29, 30, 31 | 37, 39, 41 | 64, 70, 66 |
| `5aa48d93`, 2M | 227814, 410540, 695834 | 283, 266, 286 | 61, 65, 61 | 30, 30, 29 | 459, 508, 508 | 236, 229, 192 |

## Not run

The real tasks and the paced night were not run again after the release's later fixes, among them a change to how partitions ask for workers. The paced night had no old build beside it.
Scattered deletions, the remaining shapes, `bench/month`, `bench/interfaces`, `bench/failover`, overload and rebuilds were not run here.
