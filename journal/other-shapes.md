# Shapes from another hand

This is a record of what a set of hostile jobs found. Each larger decision has a file of its own.

**Problem.** All of the generator's shapes were within their bound, which says little: the same mind wrote the system.
So `bench/jobs` got sixteen more, written apart from it, and later another six.

**The slow ones**, in tasks a second: `bench/shapes --seed 811`, 1M tasks on 32 cores, one run each. The later column is `7c8702e` with `bbbf2c6`, and also gains from
[patches](patches.md). `bench/results/earlier/` has all their lines, and [the figures](runs/shapes.md#shapes) those of today.

| shape | `da106b5` | later | what was changed |
| --- | --- | --- | --- |
| `night`, for comparison | 107,646 | 159,322 | |
| `gather-all` | not done in 30 s | 74,426 | [names are borrowed a stretch at a time](large-transactions.md) |
| `own-groups` | 57,695 | 156,116 | [groups that mislead are ignored](placement.md#groups-that-mislead) |
| `wrong-groups` | 65,987 | not run | the same |
| `hot-collector` | 115,114 | 162,089 | larger steps, below |
| `foreign-reads` | 63,543 | 77,657 | nothing yet; afterwards [copies](copies-and-seals.md), and [placement by outputs](placing-writers.md) |
| `stage-directories` | 61,546 | 60,149 | the same |
| `map-reduce` | 70,577 | 74,059 | the same |
| `scatter-all` | 53,711 | 61,020 | the same |

**One collector** took a page of mail a step, and its steps cannot overlap. A step now takes up to sixteen pages, read four at a time (`565ebc2`). Nothing else was tried.

The same trials led to [a throttle on uploads](upload-throttle.md), and to [submitting beside a partition that is down](sparing.md#a-partition-that-is-down).
