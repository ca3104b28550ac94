# Other shapes, faults, bytes and peers

> These are past runs, as they were reported at the time. [The benchmarks](../../docs/benchmarks.md) have the newest figures.

[The night](one-machine.md) is only the fairest shape. This page has the rest, on the same 32-core machines, with three replicas,
fsync and TLS. The operator's query ran every second, except in `bench/bytes`, `bench/neighbours` and the loads of messages.
[`bench/`](../../bench/README.md) explains the scripts, and `bench/results/` has their lines.
The sections name their commits, and `bench/results/earlier/` has the single runs of older ones.

## Shapes

    for seed in 7100 7101 7102; do bench/shapes --seed $seed; done

At `fdb65f0`, on an AMD EPYC machine. Each seed was run in two halves, by `--only`, and the host withheld 107 to 801 s of CPU from each half. Each shape has 1M tasks, on 2,000 workers, and every run was verified.
`bench/jobs --help` describes those from `ungrouped` on, which are written apart from the generator. The bound is 1.1 x critical path + tasks / (half the night's rate).
That rate is of a night of 1M that ran in the same half, which is why the night has six runs. So short a night is slowed by its start and its end. Against a night of 10M the bounds would be tighter, and the slowest five might miss too.

| | seconds, each run | the bound, each run | tasks/s, the worst | store µs a task |
| --- | --- | --- | --- | --- |
| `night` | 5.8, 5.8, 4.9, 5.5, 6.0, 6.2 |  | 162,178 | 66 to 83 |
| `independent` | 1.9, 1.8, 2.4 | 11.8, 10.0, 12.3 | 418,859 | 23 to 24 |
| `dependent` | 2.5, 2.4, 3.2 | 13.2, 11.3, 13.7 | 308,879 | 29 to 31 |
| `shuffled` | 6.8, 6.1, 9.3 | 13.3, 11.4, 13.7 | 107,769 | 80 to 101 |
| `giant-group` | 5.1, 5.2, 8.5 | 13.3, 11.4, 13.7 | 117,316 | 71 to 85 |
| `hot-receiver` | 7.0, 7.1, 8.2 | 11.9, 10.0, 12.4 | 121,303 | 43 to 48 |
| `hot-collector` | 5.6, 6.1, 6.7 | 11.8, 10.0, 12.3 | 148,495 | 42 to 46 |
| `hot-directory` | 5.5, 5.5, 6.7 | 12.0, 10.2, 12.5 | 148,758 | 86 to 93 |
| `hot-file` | 2.7, 2.3, 2.7 | 11.9, 10.0, 12.4 | 370,955 | 29 to 30 |
| `renames` | 6.4, 5.2, 6.3 | 12.6, 10.7, 13.1 | 156,883 | 84 to 88 |
| `mixed` | 6.0, 5.3, 6.3 | 12.0, 10.2, 12.5 | 158,234 | 66 to 70 |
| `fan-out` | 2.4, 2.0, 2.2 | 11.9, 10.0, 12.4 | 409,870 | 24 to 26 |
| `fan-in` | 2.5, 2.1, 2.2 | 11.9, 10.1, 12.4 | 403,254 | 23 to 24 |
| `crossing-0` | 5.9, 5.0, 6.1 | 13.3, 11.5, 13.7 | 163,792 | 67 to 70 |
| `crossing-5` | 6.1, 5.2, 6.0 | 13.3, 11.5, 13.7 | 162,775 | 69 to 73 |
| `crossing-25` | 5.8, 5.2, 5.6 | 13.3, 11.5, 13.7 | 173,612 | 71 to 72 |
| `crossing-100` | 6.3, 5.9, 6.4 | 13.3, 11.3, 13.7 | 156,936 | 85 to 88 |
| `ungrouped` | 5.9, 5.7, 5.8 | 13.3, 11.4, 13.7 | 170,339 | 73 to 76 |
| `own-groups` | 6.3, 6.3, 6.0 | 13.3, 11.4, 13.7 | 159,856 | 74 to 77 |
| `wrong-groups` | 6.1, 6.0, 5.8 | 13.3, 11.4, 13.7 | 164,408 | 75 to 76 |
| `backwards` | 5.4, 5.6, 6.0 | 13.3, 11.4, 13.7 | 165,335 | 64 to 70 |
| `by-stage` | 5.5, 5.8, 6.1 | 13.3, 11.4, 13.7 | 163,783 | 78 to 84 |
| `deep-paths` | 5.7, 6.4, 6.9 | 13.3, 11.4, 13.7 | 145,945 | 77 to 81 |
| `wide-and-urgent` | 6.7, 6.8, 7.5 | 13.3, 12.7, 13.9 | 133,057 | 85 to 89 |
| `foreign-reads` | 8.4, 8.0, 11.1 | 13.6, 13.1, 14.4 | 90,463 | 134 to 161 |
| `stage-directories` | 8.6, 8.2, 11.1 | 13.6, 13.1, 14.4 | 90,066 | 141 to 172 |
| `own-directories` | 5.1, 6.5, 5.0 | 12.0, 11.5, 12.8 | 154,000 | 69 to 74 |
| `publish-by-rename` | 3.1, 4.1, 2.8 | 11.8, 11.3, 12.6 | 244,856 | 34 to 36 |
| `map-reduce` | 7.4, 10.0, 7.0 | 12.0, 11.5, 12.8 | 99,962 | 84 to 100 |
| `gather-all` | 10.1, 10.8, 8.7 | 11.9, 11.5, 12.6 | 92,246 | 51 to 54 |
| `scatter-all` | **12.5**, **14.3**, **13.1** | 11.9, 11.4, 12.7 | 69,749 | 69 to 74 |
| `barriers` | 19.8, 20.0, 18.8 | 28.7, 28.5, 28.7 | 50,115 | 120 to 129 |
| `sample-references` | 5.5, 5.5, 5.2 | 12.2, 11.7, 12.9 | 182,359 | 77 to 79 |
| `long-names` | 6.0, 8.4, 7.4 | 13.3, 12.7, 13.9 | 119,694 | 78 to 85 |
| `read-and-delete` | 7.3, 10.1, 8.9 | 13.6, 13.1, 14.3 | 99,362 | 119 to 127 |
| `stencil` | 4.7, 6.4, 5.5 | 13.6, 13.1, 14.3 | 156,521 | 63 to 67 |
| `all-pairs` | 5.0, 6.9, 5.3 | 12.0, 11.5, 12.8 | 144,235 | 73 to 76 |
| `many-collectors` | 3.1, 4.3, 3.4 | 11.8, 11.3, 12.6 | 233,823 | 45 to 50 |
| `delete-all` | 11.0, 9.9, 10.3 | 11.9, 11.5, 12.6 | 91,125 | 55 to 61 |

`bench/jobs` has five more, in which most commits need names from other partitions: `buckets`, `inboxes`, `refiling`, `three-trees` and `fresh-trees`. On 48 partitions most of them
[run at under half the night's rate](../intents.md).

**`scatter-all` misses its bound**, by 3 to 25%. One task writes a million files, in some 640 parts, one after another, and then one commit, which is still in one piece and [holds up its
partition](../large-transactions.md). [The journal](../other-shapes.md) has the shapes that used to miss, and what was changed for them.

In `crossing-100` all messages and renames go to other groups, and 78 to 79% of messages cross partitions. Its rate is 83 to 95% of the night's. In `crossing-0`, 3 to 4% of messages cross anyway, since large groups are spread.

![The rate against the share that crosses](plots/crossing.svg)

**A chain** of 1,000 tasks took 1.2 to 1.3 ms a hop within a partition, and 2.5 to 2.8 ms when every hop crossed, on an otherwise idle cluster, in the same runs. The target is 10.

**Jobs that share a cluster**, one run each, at `404d8b5` on an idle Intel machine:

| `bench/neighbours` | result |
| --- | --- |
| `chain --rate 30000 --tasks 420000 --depth 400` | **13 ms** a hop |
| `chain --rate 150000 --tasks 2100000 --depth 400` | **31 ms** a hop |
| `small-jobs`: 4,000 jobs of 500 tasks | 121,000 tasks a second; submitting them took 22 s |

**Beside a night, a chain misses its 10 ms.** Its commits then [wait for the disk](../ready-to-started.md), and a worker with many tasks holds each result back for up to 4 ms, to send several together.

## Shapes since directories are lent ahead

    bench/shapes --seed 7200 --only night crossing-100 deep-paths foreign-reads stage-directories \
        publish-by-rename map-reduce gather-all scatter-all read-and-delete stencil     # and 7201, 7202

`d2ba090` (before) and `718dd48` (after) ran in turn, on one AMD EPYC machine. Between them the kernel began to lend directories ahead (`5e137cb`, `f16963f`) and to check a submitted task's reads (`0e9e538`),
and checkpoints became more frequent (`1f79652`). These are ten of the shapes most exposed to that; **the other 28 and the chains were not run again**. Every run was verified, and `bench/results/compared/` has the lines.

| | seconds, before | after | median rate | store µs a task, before | after |
| --- | --- | --- | --- | --- | --- |
| `night` | 5.7, 4.3, 5.7 | 5.1, 4.8, 5.2 | +10% | 87, 55, 64 | 59, 58, 60 |
| `foreign-reads` | 7.4, 7.0, 9.9 | 8.6, 8.8, 8.1 | -14% | 121, 118, 150 | 131, 135, 132 |
| `map-reduce` | 5.9, 5.6, 5.6 | 6.2, 5.8, 6.3 | **-10%** | 77, 71, 72 | 78, 77, 77 |
| `publish-by-rename` | 2.4, 2.5, 2.6 | 2.8, 2.8, 2.7 | **-9%** | 31, 32, 32 | 34, 33, 34 |
| `crossing-100` | 5.6, 5.0, 5.8 | 6.1, 6.1, 6.1 | **-8%** | 86, 71, 77 | 82, 86, 83 |
| `stage-directories` | 7.5, 7.2, 8.0 | 7.8, 8.6, 7.9 | -6% | 127, 123, 132 | 129, 135, 131 |
| `gather-all` | 8.4, 7.6, 8.3 | 8.7, 8.7, 8.0 | -4% | 49, 45, 47 | 50, 50, 46 |
| `stencil` | 4.5, 3.7, 3.9 | 4.0, 3.9, 4.0 | -1% | 52, 48, 50 | 50, 48, 51 |
| `read-and-delete` | 6.7, 6.1, 6.1 | 6.1, 6.2, 6.3 | 0% | 104, 101, 101 | 100, 99, 102 |
| `deep-paths` | 5.3, 5.1, 5.8 | 5.3, 5.6, 5.3 | 0% | 70, 66, 72 | 65, 68, 66 |
| `scatter-all` | 10.9, 10.5, 10.7 | 10.7, 10.6, 10.7 | 0% | 59, 53, 54 | 57, 54, 56 |

**`publish-by-rename`, `map-reduce` and `crossing-100` got slower**, by 8 to 10%, and lost all three pairs. `foreign-reads` and `stage-directories` probably did too, and `gather-all` may have: they lost two pairs, and won the last.
The night's gain is within its own spread. The host withheld 27, 3 and 30 s of CPU from the runs before, and 80, 60 and 25 s from those after, which may explain a part of the losses.
But the three in bold also lost the last pair, in which it was even. These runs do not tell which change costs what.

`scatter-all` takes as long as before, and **still misses its bound** when the night is fast: once before (10.5 s against 9.0), and twice after (by under 0.1 s, and 10.6 against 10.0). The other nine met theirs in every run.

## Faults

    bench/failover FAULT --rate 150000 --seconds 24 --at 8 --lasts 8 --seed 7401     # and 7402, 7403

At `f0ab28f`, on an idle Intel machine. All twelve runs were verified, and no query was answered wrongly. The 2,000 workers are in ten processes.
`partition` has seven stores and independent tasks, and the others three stores and the night. [The script's page](../../bench/README.md#failover) defines each figure.

| fault | longest stall, s | back to 90%, s | worst second, % | mean while it lasted, % | reruns |
| --- | --- | --- | --- | --- | --- |
| `kill`: the busiest store and a tenth of the workers | 0.2, 0.2, 0.1 | 0.2, 0.2, 0.4 | 88, 86, 84 | 101, 100, 101 | 3,200 to 3,883 |
| `pause` | 1.2, 1.7, 1.2 | 0.8, 0.8, 0.8 | 48, 46, 46 | 100, 101, 101 | 0 |
| `slow`: stopped for 80 ms of every 100 | 0.4, 0.3, 0.5 | 2.4, 1.8, 2.0 | 75, 72, 70 | 100, 100, 100 | 0 |
| `partition`: the others, with one wholly down | 0.1, 0.2, 0.1 | 0, 0, 0 | 96, 97, 97 | 104, 104, 104 | 0 |
| *target* | *3* | *15* | | *90* | |

Three of them were repeated at `bbf7488`, by the same command with other seeds, on an AMD machine whose host withheld one to two cores. All nine runs were verified.

| fault | longest stall, s | back to 90%, s | worst second, % | mean while it lasted, % | reruns |
| --- | --- | --- | --- | --- | --- |
| `kill` | 0.3, 0.3, 0.3 | 0.2, 0.2, 0.2 | 83, 89, 85 | 100, 102, 101 | 4,160 to 4,497 |
| `slow` | 0.6, 0.6, 0.3 | 7.0, 2.2, 2.4 | 70, 73, 73 | 93, 100, 100 | 0 |
| `partition` | 0.2, 0.2, 0.2 | 0, 0, 0 | 97, 96, 97 | 103, 104, 104 | 0 |

The means are mostly 100% because a paced job makes up for a dip. The rate also halves for a second and a half when the paused store *resumes*, and catches up on the disk and the cores that
all three share. In trials with the stores on `tmpfs` it fell only to 74%, and on separate machines not at all.

![A store and workers are killed](plots/failover-kill.svg)
![A store is paused](plots/failover-pause.svg)
![A store is slow](plots/failover-slow.svg)
![A partition is down](plots/failover-partition.svg)

## The bytes run

    bench/bytes /tmp 12000

9.3 GB of files, 68 times a store's cache, on 128 workers. One file in ten was read back. The share is what the three stores wrote, over `fio`'s best on their one disk, before or after the run.
The small tasks are a night paced at 2,000 a second, and their figure is from ready to started.

| | MB/s a store | `fio`, MB/s | share of the disk, % | a store's peak, MiB | small tasks' p99, ms: alone | beside |
| --- | --- | --- | --- | --- | --- | --- |
| `bbf7488`, on that AMD machine | 316, 236, 229 | 1,440 to 1,877 | 60, **38, 38** | 680, 707, 688 | 6, 5, 4 | **29, 33, 28** |
| `f0ab28f`, on an idle Intel machine | 307, 307, 309 | 2,237 to 2,448 | **39, 38, 41** | 693, 689, 652 | 8, 8, 11 | **49, 61, 49** |
| the older `870ebbf`, once, just after | 351 | 1,907 | 55 | 685 | 13 | **205** |

**Both targets are missed**: half of the disk, and small tasks that keep their p99. They pull against each other, since the disk serves requests in order, and a log's sync waits behind every block.
Since `d33a6bf`, [blocks take turns](../blocks-beside-tasks.md), which in these runs cost an eighth of the rate and cut the wait to about a quarter. The rate is then that of one piece at a time,
so its share depends on the disk. In shorter runs on a slower disk it was 56 to 74%, with small tasks at 53 to 78 ms; those were of a trial
(`5eb662d`), and the journal has them, with the other designs.

## Three nights in a row

    tablestack bench --nights 3 --tasks 1000000 --workers 2000 --worker-processes 4 --sample-files 200

What the three stores together held once each night was removed. Each row is one run.

| commit | tasks a night | the machine | disk, GB | memory, GB |
| --- | --- | --- | --- | --- |
| `bbbf2c6` | 1M | at a load of 70 to 220 from other work | 0.19, 0.20, 0.14 | 1.64, 1.84, 1.96 |
| `f5af328` | 1M | likewise | 0.17, 0.15, 0.14 | 1.36, 1.56, 1.63 |
| `d33a6bf` | 2M | quiet | 0.41, 0.45, 0.46 | 1.95, 2.09, 2.22 |

The disk stays under half a gigabyte. **Memory is 14 to 20% higher after the third night than after the first**, which is a miss. Over eight smaller nights the memory in use did not grow with it,
so it is [the allocator's pages](../memory-after-nights.md), and no leak.

## Against Ray, Dask, DBOS and NATS

    sudo -E bench/peers --only tablestack ray dask dbos tablestack-batched tablestack-single nats

At `f0ab28f`, on seven cores of an idle AMD EPYC machine. The CPU for each task or message is that of the third run.

| a second | first run | second | third | CPU, µs |
| --- | --- | --- | --- | --- |
| tasks: Tablestack | 146,659 | 134,180 | 140,761 | 38.6 |
| Ray | 4,620 | 4,812 | 4,413 | 1,365 |
| Dask | 5,099 | 4,695 | 5,443 | 503 |
| DBOS | 1,787 | 1,854 | 1,911 | 2,897 |
| *ours over the best; the target is 20* | *28.8* | *27.9* | *25.9* | |
| messages: Tablestack, batched | 1,298,938 | 1,515,019 | 1,493,227 | 2.0 |
| Tablestack, a call for each | 201,397 | 319,736 | 246,491 | 9.9 |
| NATS | 78,868 | 119,736 | 132,388 | 42.6 |
| *batched, over NATS* | *16.5* | *12.7* | *11.3* | |
| *a call for each, over NATS; the target is 1, and the aim 3* | *2.5* | *2.7* | *1.9* | |

A client now [asks for the epoch](../clients-and-the-clock.md#saves-in-order) before it saves, which has cost about a quarter with a call for each message, and 7% batched. NATS has not been compared since.

Earlier runs, of about `bbbf2c6`, in which other work shared the cores, gave 21 and 25 times for tasks, and **0.67, 0.99** and 1.56 times NATS with a call for each message.
