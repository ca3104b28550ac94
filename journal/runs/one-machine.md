# Benchmarks

> These are past runs, as they were reported at the time. [The benchmarks](../../docs/benchmarks.md) have the newest figures.

[The night](../../docs/night.md) has the main targets and their conditions; the others are named where they are measured. This page has the night on one machine. [Other shapes](shapes.md) has
the rest of that machine's figures, [separate machines](separate-machines.md) those of several, and [`bench/`](../../bench/README.md) the scripts.

**The machines** were virtual ones with 32 cores, which ran everything: three stores, 2,000 workers of 64 slots in four processes,
and the submitter. Three replicas, 16 work partitions, fsync and TLS, and the operator's query every second. File bytes are at 1/1000.
10 to 12% of messages and of commits crossed partitions, and 23 to 24% of tasks had an effect on another. Every run was verified: all results and times, and one file in 500, unless a command says otherwise (one in 5,000 for the fourth night, and in 2,000 for the cost of a query).
The sections from programs on have conditions of their own.

Their hosts had other tenants, and **their speed varied by more than two to one**, also when the host *withheld* no CPU time from the machine. The workers' cost shows
how slow a host was, since their code has hardly changed: 30 µs a task on a calm one.

*Store µs a task* is the CPU time of all three stores together. *Bytes a task, a replica* is a store's memory at its peak.

## The night

10M tasks at `bbf7488`, three times in a row on an Intel Xeon machine that was otherwise idle.

```sh
tablestack generate night --tasks 10000000 --seed 110301 > night.jsonl
tablestack bench --job night.jsonl --workers 2000 --worker-processes 4 --sample-files 500
```

| | tasks/s | messages/s | store µs a task | worker µs a task | bytes a task, a replica |
| --- | --- | --- | --- | --- | --- |
| first | 181,520 | 484,052 | **62** | 35 | 467 |
| second | 230,829 | 615,544 | **61** | 34 | 463 |
| third | 179,630 | 479,012 | **60** | 34 | 447 |
| *target* | *150,000* | *400,000* | *50* | | *600* |

![The rate through the three nights](plots/night.svg)

**The store's CPU misses its target**; [the journal](../store-cost.md) has what was tried. All three began at about 290,000 a second, and then had 10 to 37 s at about 130,000, and **two ended at that rate**.
That is [the disk](#slower-disks). It was watched in a fourth night, with another seed (169,685 a second, 69 µs): through the slow stretch it was 100% busy at 430 to 630 MB/s, with half the cores idle, and otherwise it wrote 1,000 to 1,400. On another day, `f0ab28f` made 216,882 to 266,229 a second there, at 53 to 59 µs, with shorter slow stretches.

## Against the baseline

`a01566d` is the first commit that was seen to do the whole night; it has no operator's query. `6d283d0` differs from the last, `bbf7488`, only in the error of a cancellation.
These ran in this order, on one job file and one AMD EPYC machine:

```sh
tablestack generate night --tasks 10000000 --seed 110101 > night.jsonl
tablestack bench --job night.jsonl --workers 2000 --worker-processes 4 --sample-files 500
```

| commit | tasks/s | messages/s | store µs a task | worker µs a task | bytes a task, a replica | withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| `a01566d` | 87,386 | 233,029 | 124 | 40 | 497 | 123 |
| `6d283d0` | 170,643 | 455,047 | 61 | 37 | 442 | 103 |
| `a01566d` | 99,545 | 265,453 | 105 | 37 | 497 | 15 |
| `6d283d0` | 185,047 | 493,457 | 59 | 36 | 446 | 21 |
| `a01566d` | 97,911 | 261,096 | 104 | 37 | 499 | 11 |
| `6d283d0` | 165,376 | 441,001 | 60 | 37 | 465 | 16 |
| *target* | *150,000* | *400,000* | *50* | | *600* | |

The median rate is **1.74 times the baseline's**. All three new runs meet the rate, and miss the store's CPU. Each ran at 230,000 to 300,000 a second for a while, and for about half its time at 110,000, as on [a disk that slows](#slower-disks); the disk was not watched.

The last fixes, from `d2ba090` to `bbf7488`, cost the night nothing that can be seen. In three alternating pairs on another AMD machine (`--seed 110401`, `--sample-files 5000`), the older made 156,364, 195,388 and 193,284 tasks a second
at 73, 57 and 56 µs, and the newer 190,067, 194,656 and 189,612 at 61, 56 and 57.

A store holds about 450 MB whatever the night's size, so a night of 4M [is over 600 bytes a task](../store-cost.md), where one of 10M is not.

## Slower disks

The rate depends on the host. On some machines the disk fell to 450 MB/s after 15 GB, and nights of 10M at older commits then ran at as little as 95,649 tasks a second.
[The journal](../spare-log-files.md) has those runs, and what was done about it; whether that cures it has hardly been measured.

`disk_bytes_written`, in the output of `bench`, overstates what is written over old log files, since Linux counts a large page of its cache whole.

## Ready to started

At `bbf7488`, three runs each. The target is 50 ms at p99, at two thirds of the top rate: about 130,000 on the Intel machine, and 115,000 on the AMD one.

```sh
tablestack bench --tasks 3000000 --seed $RANDOM --rate 170000 --workers 2000 --worker-processes 4 --sample-files 2000
```

| machine | paced at | p99, ms | store µs a task |
| --- | --- | --- | --- |
| the idle Intel one | 170,000 | 43, 35, 35 | 80, 74, 75 |
| an AMD one, whose host withheld 2.4, 1.6 and 1.0 cores on the mean | 115,000 | **86, 74, 51** | 101, 87, 88 |
| the same | 170,000 | **123, 82, 61** | 70, 71, 71 |

**It is missed on the machine that was disturbed.** On the other, what is left is [the disk's latency](../ready-to-started.md).

## Dependent tasks

Tasks of 20 to 200 ms with `after`, and no messages or files, at `1a2c26d`. The target is 200,000 a second. This has not been repeated at this size since;
a run of 1M is among [the shapes](shapes.md#shapes).

```sh
tablestack bench --shape dependent --tasks 3000000 --workers 2000 --worker-processes 4 --seed $RANDOM
```

| tasks/s | store µs a task | bytes a task, a replica | tasks with an effect on another partition |
| --- | --- | --- | --- |
| 340,218 | 27 | 331 | 11% |
| 396,924 | 26 | 340 | 11% |
| 366,988 | 31 | 330 | 10% |

## Queries

Medians, in milliseconds, with 10M tasks stored. `tablestack bench` asks each query 11 times after its night, and prints them under `sql`.

| query | [the three nights](#the-night) of `bbf7488` | [those](#against-the-baseline) of `6d283d0` | target |
| --- | --- | --- | --- |
| one task, by job and id | 9, 10, 9 | 13, 13, 16 | 20 |
| one worker's tasks | 9, 12, 10 | 17, 18, 17 | 20 |
| capacity against leases | 18, 19, 18 | 19, 25, 23 | 100 |
| the same, while the night ran at its full rate | 549, 422, 515 | 474, 464, 556 | |
| count by state | 83, 87, 85 | 102, 111, 96 | 1,000 |

The slowest single lookups took 26 to 61 ms. During a night a query [waits for the slowest partition](../snapshots.md#where-a-query-waits).

What a query each second costs was timed on the Intel machine, by the night's command on 2M tasks, with and without `--no-operator-query` in turn. The target is under 5%.

| | tasks/s at `404d8b5` | at `8e0bc96` |
| --- | --- | --- |
| without the query | 235,720; 263,301; 296,377 | 224,581; 237,428; 233,492 |
| with it | 241,152; 275,068; 284,255 | 227,108; 237,641; 219,316 |

The worst pair lost 4% at `404d8b5`, and 6% at `8e0bc96`. These runs last only 7 to 9 s, and differ more than that among themselves.

## Programs

`exec` tasks against `xargs -P`, with as many programs at a time, at `119c3bc` on an AMD EPYC machine that was otherwise idle.
Each figure is our time over that of `xargs`, in one of three runs. The target is 2.

```sh
for slots in 1 4 16; do bench/programs --slots $slots --repeats 1; done
```

| programs at a time | slots | `true` | a shell pipeline | `sleep 0.1` |
| --- | --- | --- | --- | --- |
| 1 | 1 | **2.97, 2.88, 2.84** | 1.72, 1.73, 1.70 | 1.05, 1.05, 1.05 |
| 1 | 8 | 1.63, 1.59, 1.60 | 1.28, 1.28, 1.28 | 1.02, 1.02, 1.02 |
| 4 | 4 | 1.71, 1.54, 1.61 | 1.82, 1.69, 1.78 | 1.06, 1.05, 1.05 |
| 4 | 32 | 0.71, 0.64, 0.66 | 1.08, 1.02, 1.04 | 1.02, 1.02, 1.02 |
| 16 | 16 | 0.49, 0.51, 0.48 | 0.72, 0.68, 0.69 | 1.10, 1.11, 1.10 |
| 16 | 128 | 0.21, 0.18, 0.19 | 0.39, 0.34, 0.36 | 1.01, 1.02, 1.02 |

**A worker of one slot misses the target for `true`**: saving a result took 1.4 ms, which is longer than all of that command under `xargs`.
Two and three slots were not measured, and may miss it too. The rows with more slots than programs use [`worker --programs`](../../docs/programs.md#its-processes),
which hides that wait. [The journal](../program-cost.md) has the rest.

## Python functions

Calls that do nothing, at `119c3bc`, on seven cores of the same machine; three runs. Ours are saved on three replicas, and the others' are not.

```sh
sudo -E bench/peers --only tablestack-functions ray-functions ray-actor-functions dask-functions
```

| | calls a second | µs of CPU a call | one call at a time, ms |
| --- | --- | --- | --- |
| Tablestack | 37,948; 41,812; 39,128 | 128, 112, 122 | 5.3, 4.2, 5.2 |
| Ray, actors | 3,764; 3,861; 4,020 | 1,355; 1,308; 1,265 | 1.5, 1.6, 1.5 |
| Ray, tasks | 3,573; 3,741; 3,754 | 1,475; 1,419; 1,397 | 3.4, 2.2, 2.8 |
| Dask | 2,268; 1,868; 2,299 | 1,405; 1,675; 1,420 | 10.6, 10.6, 10.5 |

That is 10.1, 10.8 and 9.7 times the best of the others. The target is 5. For one call at a time, Ray is faster.

## Other shapes, faults and bytes

[The next page](shapes.md) has every run, with its plots and commands.

| | commit | target | measured | |
| --- | --- | --- | --- | --- |
| [38 other shapes](shapes.md#shapes) of 1M tasks, hot rows and crossing among them | `fdb65f0` | within their bound | 37 are; `scatter-all` is 3 to 25% over | **missed** by one |
| [ten of them](shapes.md#shapes-since-directories-are-lent-ahead), which cross much, against `d2ba090` | `718dd48` | the same | nine are; five lost 6 to 14% of their rate | **missed** by the same one |
| a chain's hop | `fdb65f0`; `404d8b5` | 10 ms | 1.2 to 2.8 ms alone; 13 to 31 beside a night | **missed** beside one |
| [a store and a tenth of the workers die](shapes.md#faults), at 150,000 tasks a second | `bbf7488` | a stall of 3 s; 90% after 15 s | 0.3 s; 0.2 s | met |
| a store is slow; a partition is down; a store is paused | `bbf7488`; the last `f0ab28f` | 90% of the pace | 93% or more on the mean, but 46% in the worst second of a pause | met on the mean |
| [the bytes run](shapes.md#the-bytes-run) | `bbf7488` | 50% of the disk | 60, 38 and 38% | **missed** |
| small tasks beside it | `bbf7488` | their p99 alone, about 5 ms | 28 to 33 ms | **missed** |
| [memory after three removed nights](shapes.md#three-nights-in-a-row) | `d33a6bf`, and two before | as after the first | 14 to 20% more | **missed** |
| [tasks against Ray, Dask and DBOS](shapes.md#against-ray-dask-dbos-and-nats) | `f0ab28f` | 20 times the best | 26 to 29 times | met |
| messages against NATS | `f0ab28f` | more | 1.9 to 2.7 times; 11 to 16 times batched | met |

## A thousand nodes

`bench/thousand-nodes`, once, at `bbf7488` on the Intel machine: 100 stores and 900 worker processes, which one `up` started in 6 s. Both of its nights, of 200,000 tasks, were verified.

| | target | measured |
| --- | --- | --- |
| cores at rest, before and after the nights | 4 | 3.1; 3.9 |
| a worker's own memory at rest, likewise | 20 MB | 5.7; 7.0, and 12.3 at most. With the binary, which all share, **26; 27** |
| a worker's connections, likewise | bounded | 1; 8 |
| a store and 90 workers are killed at once | a verified night | 12.7 s instead of 11.4, and 975 reruns |
| 2,000 workers of three stores reconnect at once | no election, and no lease lost | none |

[After all the fixes](../thousand-nodes.md#on-0302caf), on another machine, the nodes rest on 4.8 and 5.5 cores, which misses that target.

## Separate machines

[Their own page](separate-machines.md) has the machines, the commands and every run. These are of `718dd48`, and the last two of `6d283d0`.

| | target | measured | |
| --- | --- | --- | --- |
| 40M tasks on sixteen stores of 4 cores | 267 s | 97, 102 and 99 s | met |
| ready to started at 150,000 a second, p99 | 50 ms | 35 to 47 ms | met, narrowly |
| six faults at that pace | a stall of 3 s; 90% after 15 s | 1.3 s; 3.2 s | met |
| twelve stores against three | 3.2 times | 4.1 on the same machines; **3.18** against three faster ones | met on like machines |
| the bytes run, on 3 and 12 stores | 50% of the link | 62 to 76%; 55 to 63% | met |
| doubling the stores in a night, and draining them | a higher rate; no loss | 2.3 times; none, but **23,306 reruns** | met, with a flaw |
| the goal, on sixteen stores of 8 cores | 1,050,000 a second | 422,000 to 477,000 | **missed** |

## Right answers

`bench/digests` ran all 16 shapes at 200,000 tasks (the bytes run at 10,000), and `bench/digests dependent --tasks 1000000` one more:
calmly, with a store killed, and with a store and a worker process killed. All 51 runs gave the digest of `reference/expected.py` and
were verified, and only a dead worker caused reruns. That was `b7deca8` without the change in `f98e67a`, on 200 workers.
The 48 runs of the 16 shapes [were repeated](../checks.md) at `404d8b5`, and all were right.
