# What a ready task waits for

> Since then, [the hops are fewer](directories-ahead.md). This file is about how long each takes.

**Problem.** From ready to started may take 50 ms at p99, at two thirds of the top rate. After [lending ahead](lending-ahead.md) it was 31 ms at 100,000 tasks a second, but 86 at 140,000 (`06f9e33`).

**The wait is the disk's.** Paced at 170,000 tasks a second, the p99 was 34 to 38 ms in five watched runs on an idle machine: with 4 shards, the default, or 16, and with one entry in flight or two.
The disk was 98 to 100% busy in each, with 24,000 to 41,000 writes a second. With the stores on `tmpfs`, the p99 was 12 ms. Only tasks that hear from another partition wait at all.
Other runs of that hour, in which the machine was not watched, gave 55, 84, 124 and 147.

A chain of tasks pays that wait at every hop. Beside a night it took [13 to 31 ms a hop](runs/shapes.md#shapes), and in an earlier build, at a load of 80 to 160, up to 103.

**Tried, and not kept.** Putting all small files in the log saves the tape's sync, and writes them twice: 8.3 kB a task, and a p99 of 105 ms in one run.

**A wrong guess.** We expected the number of shards to matter, since each syncs its own log. With fewer, each syncs more often, and the disk is as busy.

**Choice.** No setting was changed. Since then, [more names are lent ahead](lending-ahead.md), which saves hops.
[The benchmarks](runs/one-machine.md#ready-to-started) have the figures of today.
