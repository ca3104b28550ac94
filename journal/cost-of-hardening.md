# What the limits and checks cost the night

> These figures are of format 11. [The release](runs/release-on-one-machine.md) was measured against it.

**Question.** The answers to [the aimed attacks](bugs.md) put work on the hot path: a store weighs each call, replicas compare samples, and effects are counted as they are staged.
The night was allowed to lose a tenth of its rate.

```sh
tablestack generate night --tasks 5000000 --seed 270102 > night.jsonl
tablestack bench --job night.jsonl --workers 2000 --worker-processes 4 --sample-files 2000
```

The two commits ran in turn on one 32-core machine. Every run was verified, with one digest and no rerun.

| commit | tasks/s | store µs a task | worker µs a task | bytes a task, a replica | withheld by the host, s |
| --- | --- | --- | --- | --- | --- |
| `7d4ea00` | 176,805 | 73 | 35 | 595 | 13 |
| `f57f1d3` | 204,425 | 67 | 38 | 625 | 72 |
| `7d4ea00` | 187,866 | 59 | 36 | 604 | 60 |
| `f57f1d3` | 175,785 | 62 | 38 | 603 | 23 |
| `7d4ea00` | 199,870 | 52 | 33 | 607 | 1 |
| `f57f1d3` | 253,989 | 58 | 35 | 629 | 1 |

Halfway, with seed 270101 on another machine, `7d4ea00` ran 170,385, 211,304 and 253,598 tasks a second, and `e3a030d` ran 236,300, 170,375 and 247,339.

**Reading.** The rate shows no loss, and no gain either: runs of one commit differ by 40%, far more than the commits do. Processor time is steadier. By the medians a task costs
the stores 5% more, the workers 10% more, and 3% more memory. A client's own saves are slower by [up to 29%](clients-and-the-clock.md#saves-in-order).

## The later fixes

The same commands, with seed 270103, after [the fixes for lost bytes, two histories, the mount, Python and SQL](bugs). Again every run was verified, with one digest and no rerun.

| commit | tasks/s | store µs a task | worker µs a task | bytes a task, a replica | p99 of the wait for a slot, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| `7d4ea00` | 164,982 | 72 | 33 | 567 | 0.5 | 27 |
| `99d0c23` | 227,658 | 72 | 31 | 749 | 3.1 | 41 |
| `7d4ea00` | 178,645 | 55 | 35 | 593 | 0.5 | 6 |
| `99d0c23` | 151,753 | 67 | 32 | 706 | 7.9 | 3 |
| `7d4ea00` | 200,546 | 57 | 35 | 627 | 0.5 | 39 |
| `99d0c23` | 229,316 | 69 | 31 | 770 | 2.8 | 29 |

**Reading.** The rate is again within the noise. By the medians a task costs the stores a fifth more processor time and a quarter more memory, which is over the target of 600 bytes.
In this unpaced night the slowest hundredth of the tasks wait six times as long. Which fixes did that has not been separated.

## The fixes of format 9

The same again, before and after the fixes for excused voters, restores, slow links, wide tasks and outages. Every run was verified, with one digest and no rerun.

| commit | tasks/s | store µs a task | worker µs a task | bytes a task, a replica | p99 of the wait for a slot, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| `d7f50b2` | 152,476 | 87 | 33 | 726 | 8.1 | 4 |
| `cde020e` | 235,758 | 67 | 32 | 717 | 7.1 | 1 |
| `d7f50b2` | 153,516 | 68 | 32 | 718 | 8.9 | 2 |
| `cde020e` | 154,434 | 70 | 34 | 711 | 8.9 | 2 |
| `d7f50b2` | 239,122 | 70 | 32 | 765 | 3.4 | 11 |
| `cde020e` | 159,030 | 65 | 32 | 707 | 6.3 | 1 |

**Reading.** No cost shows. Runs of either commit fall into two groups, of about 155,000 and 237,000 tasks a second. The few fixes after that commit were not measured.

## All the fixes, on a night of 10M tasks

The same again, from before the first fix to nearly the last. Every run was verified, with one digest and no rerun.

| commit | tasks/s | store µs a task | worker µs a task | bytes a task, a replica | p99 of the wait for a slot, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| `7d4ea00` | 151,335 | 79 | 39 | 438 | 0.6 | 33 |
| `01bf436` | 146,069 | 76 | 36 | 579 | 8.9 | 53 |
| `7d4ea00` | 172,366 | 62 | 37 | 440 | 0.4 | 61 |
| `01bf436` | 139,852 | 78 | 37 | 561 | 12.1 | 21 |
| `7d4ea00` | 189,413 | 59 | 37 | 466 | 0.5 | 12 |
| `01bf436` | 138,769 | 77 | 36 | 564 | 9.4 | 41 |

**Reading.** By the medians the rate is 19% lower, and here the ranges do not overlap. A task takes 28% more memory and 16% more bytes written, and the slowest hundredth wait 20 times as long. Which fixes did that has not been separated.

## The fixes of format 10

A night of 10M tasks again, with three stores, before and after those fixes. Every run was verified.

| commit | tasks/s | store µs a task |
| --- | --- | --- |
| `252a270` | 124,000 | 103 |
| `09196b0` | 135,000 | 80 |
| `252a270` | 134,000 | 76 |
| `09196b0` | 150,000 | 74 |
| `252a270` | 142,000 | 77 |
| `09196b0` | 127,000 | 81 |

**Reading.** No clear difference. On both, the p99 of the wait for a slot was 11 to 13 s. `7d4ea00` was not run beside them.

## The last code

A night of 10M tasks, with seed 270107, from before the first fix to the last. The five runs that ended were verified, with one digest and no rerun.

| commit | tasks/s | store µs a task | worker µs a task | bytes a task, a replica | GB written | p99 of the wait for a slot, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `7d4ea00` | 163,581 | 76 | 37 | 468 | 54 | 0.6 | 37 |
| `0302caf` | 163,292 | 77 | 35 | 576 | 64 | 9.4 | 33 |
| `7d4ea00` | 147,784 | 60 | 37 | 458 | 54 | 0.7 | 66 |
| `0302caf` | 130,222 | 89 | 38 | 546 | 62 | 11.5 | 16 |
| `7d4ea00` | failed | | | | | | 19 |
| `0302caf` | 109,053 | 137 | 48 | 554 | 61 | 10.5 | 350 |

The third run of `7d4ea00` ended when a query of the benchmark found partition 0 unavailable. It was not repeated. In the last run the host withheld far more time than in the others.

**Reading.** By the medians the rate is 16% lower, but the ranges overlap. A task takes 20% more memory and 14% more bytes written, and the slowest hundredth wait 17 times as long. That agrees with [the earlier comparison](#all-the-fixes-on-a-night-of-10m-tasks).
