# The last fifth of a store's time

**Problem.** With [patches](patches.md), a task still cost 63 to 72 µs of store CPU, against a target of 50. A profile put a fifth in making patches
and checkpoints, and its largest function was `memmove`, at 17%, from over forty callers. Clearing fresh pages was 4 to 10%, much of it for
patches: each was one frame of many megabytes, which grew by doubling on both sides and was then given back.

**Options.** Other work shared the machine, and the same binary cost from 71 to 115 µs. So the measure was the stores' time over the workers', whose code was
nearly the same: 1M tasks on 8 cores, one run each.

| | store µs | over the workers' | the patchers', over the workers' |
| --- | --- | --- | --- |
| `870ebbf` | 66.0 | 2.33 | 0.29 |
| checkpoints take the pages that patches have packed; mail is sent as it lies in its bag; the pacer, below | 52.3 | 2.20 | 0.23 |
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

Together with that round's other changes, [three alternating pairs](../docs/benchmarks.md#against-the-baseline) went from 86, 69 and 64 µs to 58, 58 and 54.

**What is left** is 53 to 59 µs, and a miss. Half is the leaders' shards, where lookups in trees are the most, at 9% of the whole, and
[better searches have changed nothing](kernel-cost.md). Nearly a third is sockets, half of that in the operating system; TLS copies each byte that arrives four times on its way.
An eighth is the log's writers. Nearly every large entry of the profile is the first touch of memory that has gone cold, in the 110 ms that a task sleeps.

## The submitter flooded a busy cluster

Runs on few cores had tasks waiting for 18 to 38 s. The submitter held back only while the number of ready tasks *fell*, and took 300 ms without a fall for a stall.
But that number rises by itself, as each task that ends releases several. It then sent all it could for 3 s, and those tasks were packed into every patch and checkpoint
until their turn came. It now asks whether tasks are *ending*.

## Ready to started is the disk's

Paced at 170,000 tasks a second, the p99 was 34 to 38 ms in five watched runs on an idle machine: with 4 shards, the default, or 16, and with one entry in flight or two.
The disk was 98 to 100% busy in each, with 24,000 to 41,000 writes a second. With the stores on `tmpfs`, the p99 was 12 ms. Only tasks that hear from another partition wait at all.
Other runs of that hour, in which the machine was not watched, gave 55, 84, 124 and 147.

Putting all small files in the log saves the tape's sync, and writes them twice: 8.3 kB a task, and a p99 of 105 ms in one run.

**Wrong guesses.** We expected the number of shards to matter, since each syncs its own log. With fewer, each syncs more often, and the disk is as busy.
And we meant to pace an unpaced night by its commits' latency, to keep fewer tasks in the cache. But a paced night is the dearer one, at 80 µs against 53 on 8 cores,
since its batches are small.
