# A patch every two seconds, and what is left of a store's time

**Problem.** With [patches](patches.md), a task still cost 63 to 72 µs of store CPU, against a target of 50. A profile put a fifth in making patches
and checkpoints, and its largest function was `memmove`, at 17%, from over forty callers. Clearing fresh pages was 4 to 10%, much of it for
patches: each was one frame of many megabytes, which grew by doubling on both sides and was then given back.

**Options.** Other work shared the machine, and the same binary cost from 71 to 115 µs. So the measure was the stores' time over the workers', whose code was
nearly the same: 1M tasks on 8 cores, one run each.

| | store µs | over the workers' | the threads that make patches, over the workers' |
| --- | --- | --- | --- |
| `870ebbf` | 66.0 | 2.33 | 0.29 |
| checkpoints take the pages that patches have packed; mail is sent as it lies in its bag; [a fix to the submitter](submitter-pacing.md) | 52.3 | 2.20 | 0.23 |
| and a patch every two seconds instead of one | 60.3 | 2.09 | 0.16 |

Most of a patch is the tasks that are unfinished at that instant, so half as many patches are little more than half the work. The price is that an heir has twice the log to
run, and that a frozen image keeps old pages for longer: memory went from about 415 to 465 bytes a task. The loser is `bb288fc`, the parent of `9214d5c`.
Patches also leave in parts of 32 KiB while they are made, and begin as soon as a partition is busy. Neither was timed apart.

Then, on 32 idle cores with 3M tasks, one run each. These are changes of one number, and were not committed.

| | tasks/s | store µs | worker µs |
| --- | --- | --- | --- |
| as it is | 261,759 | 55.5 | 28.1 |
| one entry in flight instead of two | 267,974 | 52.5 | 29.3 |
| three threads for sockets, instead of one for each shard | 252,095 | 57.0 | 33.3 |
| both | 246,531 | 57.3 | 31.7 |

One entry in flight may save a few percent here, and would add half a commit to every hop on a real network, so two stay.

**Measured** at a larger size, together with all other changes between the two commits: nights of 4M tasks (`--seed 70401`) on a 32-core AMD machine, in this order.

| commit | tasks/s | store µs a task | worker µs a task | bytes a task, a replica | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- |
| `870ebbf` | 157,280 | 86 | 36 | 590 | 54 |
| `404d8b5` | 229,382 | 58 | 34 | 721 | 12 |
| `870ebbf` | 196,316 | 69 | 35 | 593 | 61 |
| `404d8b5` | 206,172 | 58 | 35 | 685 | 111 |
| `870ebbf` | 183,535 | 64 | 33 | 600 | 44 |
| `404d8b5` | 223,204 | 54 | 33 | 711 | 2 |

The median rate is 1.2 times as high, though the host withheld less from two of the newer runs. The price is about 450 MB more on each store.

**What is left** is 53 to 59 µs, and a miss. Half is the leaders' shards, where lookups in trees are the most, at 9% of the whole, and
[better searches have changed nothing](kernel-cost.md). Nearly a third is sockets, half of that in the operating system; TLS copies each byte that arrives four times on its way.
An eighth is the log's writers. Nearly every large entry of the profile is the first touch of memory that has gone cold, in the 110 ms that a task sleeps.
