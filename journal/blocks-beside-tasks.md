# Blocks take turns at the disk, so that small tasks wait less

> Since then, large files go [straight to holders](holders.md), and not to the blob logs that were measured here.

**Problem.** Beside the bytes run, small tasks went from a p99 of 13 ms to 1.3 s. We suspected the slots that large tasks hold, the workers' buffers,
the page cache and ext4's journal. But with the stores' folders in memory the p99 stayed at 7 ms, at more than twice the rate, and this ext4 has no journal.
The times of the syncs, and the block layer's trace, showed the cause. The disk serves requests in order, a log's sync is three of them in a row (data, inode, flush),
and each waited behind batches of up to 16 MiB from nine tapes, and behind any number of reads. A task waits for several syncs.

**Options**, all in `5eb662d`, where `bench/bytes-variants` runs them (the next commit removed that script). A quiet 32-core machine with three stores on one disk, on which `fio` reached 1,485, 1,147 and 1,224 MB/s
before the three rounds. The bytes run had 4,000 tasks, with 2,000 small tasks a second beside it for 5 s. Alone, their p99 was 10 to 12 ms.

| | MB/s a store | small tasks' p99, ms | work logs' syncs at p99, ms |
| --- | --- | --- | --- |
| as it was: direct, unless the tape is being read | 375, 290, 275 | 115, 393, 410 | 32, 50, 55 |
| always direct | 410, 287, 294 | 213, 188, 279 | 43, 49, 59 |
| as it was, with I/O priority for work logs, and preallocated segments | 263, 266, 284 | 102, 131, 86 | 34, 43, 28 |
| direct, and a store writes one piece and reads one at a time: 1 MiB | 290, 282, 330 | 119, 139, 94 | 27, 29, 25 |
| 512 KiB | 279, 244, 302 | 59, 78, 53 | 18, 20, 15 |
| 256 KiB | 213, 218, 280 | 47, 37, 28 | 12, 12, 9 |
| 128 KiB | 184, 164, 222 | 37, 26, 28 | 8, 11, 7 |
| from 64 KiB up, sized to keep work logs' syncs at 1.5 ms | 178, 160, 207 | 17, 30, 22 | 8, 8, 8 |
| 512 KiB, reads and writes in one line | 246, 227, 308 | 78, 49, 45 | 14, 15, 12 |
| 512 KiB, preallocated segments | 249, 237, 319 | 63, 102, 70 | 20, 20, 16 |
| 512 KiB, nothing ever released | 308, 278, 339 | 70, 61, 47 | 15, 16, 13 |
| 512 KiB, through the cache where it is read, and written out by the piece | 253, 243, 306 | 66, 55, 39 | 17, 18, 14 |

The first row is 76, 76 and 67% of that disk, pieces of 512 KiB are 56, 64 and 74%, and those from 64 KiB up are 36 to 51%.
Only a bound on the bytes in flight does much, and it is a trade: no size gave both the old p99 and half the disk. Part of that is the small tasks' own doing.
The faster their syncs, the more there are, and in one trace the disk served 14,000 small writes and flushes a second.
Holding pieces back while a work log syncs was tried once, on a busy machine. Some log nearly always does, so the rate fell to 139 MB/s, at a p99 of 49 ms.

**Choice.** Direct pieces, one at a time, whose size follows the work logs' syncs, and has a floor of 512 KiB,
the least that kept half the disk in all three rounds. The first floor was 256 KiB: at a load of 90 to 130 it gave 164, 266 and 181 MB/s against 220, 282 and 270 before, and a p99 of 139, 66 and 229 ms against 188, 188 and 172.
The aim for those syncs is relative to their time without blocks, so that a disk which is far away or very fast gets larger pieces. That rests on reasoning: we had only one kind of disk.
Writing through the cache saved two thirds of the disk's reads when the cache was 1 GiB, but gave 3% more rate and needs an unsafe call. A block is now cached once it has been read.
Priority needs privileges or such a call too, and cannot overtake what the device already has. Reusing segments was not built: releasing them costs about a tenth of the rate,
but the bytes run leaves few wholly dead.

**What would move the curve** is fewer requests for a commit: one log for all of a store's work shards, or a file system that does not write the inode at every sync.
Stores with a disk each have a third of these pieces ahead of them. None of that was measured. [The figures](runs/shapes.md#the-bytes-run) have the chosen design too.

**The chosen design on a busy machine**, in alternation with the old: `bench/bytes /tmp 4500` at a load of 110 to 170, with other work on the same disk.

| three runs each | MB/s a store | share of the disk, % | small tasks' p99, ms: alone | beside |
| --- | --- | --- | --- | --- |
| before (`870ebbf`) | 162, 236, 251 | 27, 51, 43 | 43, 26, 27 | 213, 213, 246 |
| in turns (`4be084c`) | 133, 189, 268 | 30, 36, 58 | 33, 14, 19 | 156, 172, 74 |

## What came before

**Through the page cache, or around it.** Half of a writer's time went into clearing new pages of the cache. The bytes run, 3,000 tasks,
one run each, at a load of 165 to 180:

| blocks go | MB/s a store, 2 entries in flight | 4 in flight | store CPU, ms a task |
| --- | --- | --- | --- |
| through the cache (`a4c020f`) | 248 | 304 | 10.8, 9.4 |
| around it (`227def7`) | 214 | 282 | 10.2, 9.1 |
| around it, unless the tape is being read (`b0dbb3a`) | 271 | 288 | 9.8, 8.9 |

Bulk partitions now have four in flight. They took the last way, for its CPU, which is "as it was" above.
Bulk tapes drop their oldest pages from the page cache. With a bound of 128 MiB, 184 MB of a store's
1.2 to 1.4 GB of tape was cached after the bytes run; that includes small files, which have no bound.

That left `bench/bytes` at 29% of `fio`'s best (222 MB/s a store, against 2,325 for the disk) at a load of 130, and the small tasks beside it
waited 360 ms at p99, against 24 alone. [A throttle on uploads](upload-throttle.md) raised the rate.

**Smaller entries** were the obvious cure for the wait. At a load of 150, entries of 4 MiB, 1 MiB and 256 KiB gave a p99 of 311, 328 and 172 ms, at equal
rates. That was too weak to act on.
