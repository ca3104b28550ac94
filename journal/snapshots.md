# One snapshot of everything, by epochs

[Clients and the clock](clients-and-the-clock.md) has since changed what a client's frames are believed about.

**Problem.** Every query must see one serializable state of all partitions, and one comes every second of a night. A message on its way, or a name on loan, must appear exactly once.
But [no partition may wait for another](streams.md), so none may be paused, and safety must rest on no wall clock.

**Choice.** Lai and Yang's consistent cut. It is the starting design, no other was built, and it rests on reasoning. A query opens an *epoch* through the log of partition 0. Every frame carries the newest
epoch that its sender has heard of, and a partition freezes [its pages](tables.md) before it applies anything of a newer one. So no image holds an effect without its cause.
The simulator checks that, and catches a planted bug that skips the freeze.

**Holding images.** A replica's image expires in 3 s, and while it lives each write copies its page. So the
SQL service holds what it needs by an open connection, which ends with the query or with its coordinator,
and then tells every store to release the epoch. A partition that hears of the release first freezes nothing.
Holds are taken late, so a query depends only on partitions that it reads.

## Where a query waits

The capacity query takes [20 ms at rest, and 294 ms while a night runs](sql-push-down.md). That was traced in nights of 700,000 tasks at load averages of 80 to 115. These are medians in ms, of one run each.

| | three runs as it was | with the map read beside the opening | and at normal priority |
| --- | --- | --- | --- |
| partition 0 commits the new epoch | 72, 68, 99 | 91, 52, 133 | 117, 56, 67 |
| then the map is read | 63, 29, 41 | 0 | 0 |
| the slowest of 16 partitions commits an entry of that epoch | 439, 280, 299 | 303, 255, 480 | 383, 358, 486 |
| meanwhile and after, the session waits for a core | 438, 150, 234 | 291, 246, 331 | 75, 78, 129 |
| the whole query, which takes 13 to 18 ms of the session's CPU | 1,052, 546, 698 | 654, 597, 885 | 668, 637, 749 |

So a query waits mostly for the partition that is furthest behind, as tasks do: their p99 was 310 to 590 ms in those runs. The map is now read
beside the opening (`cf21335`), a gain that the totals are too noisy to show. Priority stays low, since raising it did not show in them either. That last commit
cannot be skipped: a leader that froze without it might be replaced by one that commits more under the old epoch, which another
partition's image could then depend on.
