# How bytes reach the disk

**The problem.** File bytes must be durable before they are acknowledged, and must end up on the tape.
Putting them in the log writes them twice. Syncing the tape first writes them once, but makes every
commit wait for two syncs in a row.

**Options**, by the size from which an entry's attachments skip the log (`LARGE_ATTACHMENTS_BYTES`).
Three stores shared one disk, and other work kept the 32 cores at a load of 55 to 130, so the rates mean
little. The bytes are what the system charged to the stores, all three together.

The bytes run, 3,000 tasks, 2.25 GB of files, two runs each:

| from | bytes written for each byte of file | seconds |
| --- | --- | --- |
| 256 KiB | 3.1, 3.1 | 9.5, 10.5 |
| never | 6.2, 6.4 | 11.2, 14.6 |

The night, 600,000 tasks, 2,000 workers:

| from | kB written a task | thousand tasks a second, each run |
| --- | --- | --- |
| always | 4.9 to 5.0 | 61, 69, 30, 40, 68 |
| 32 KiB | 4.9 to 5.0 | 67, 51, 63 |
| 256 KiB | 5.4 to 5.5 | 42, 40, 54, 69, 93 |
| never | 7.1 | 56, 61, 32, 49, 85 |

256 KiB was the first choice. It wrote large files once, but on a quieter machine the night's entries were
smaller than that, and a task cost 7.5 kB.

**Where the bytes went**, from the block layer's trace: 500,000 tasks paced at 60,000 a second, one run each, at a
load of 50 to 130. The figures are bytes a task, on all three stores; no checkpoint fell inside these runs.

| | commit | data | metadata | thousand flushes |
| --- | --- | --- | --- | --- |
| 256 KiB, no compression | `a6316d2` | 7,185 | 425 | 45 |
| the engine compresses its batches | `a327a84` | 6,103 | 342 | 32 |
| the leader compresses bodies | `1ecb041` | 6,390 | 412 | 40 |
| that, and always once | `c5db9ec` | 4,374 | 501 | 45 |
| that, and once from 32 KiB | `40a57b4` | 5,962 | 733 | 76 |
| that, and 4 ms between syncs | not kept | 4,342 | 292 | 24 |

The second copy of small files was 2 kB, and compression saves about 0.7. The rest follows the number of syncs,
which followed the machine's load more than any setting: the fifth run had the most cores to itself, and spent
them on small batches (its wait at p99 was 66 ms, against 155 to 1,440). Unpaced, that setting wrote 4.2 to 4.3 kB
in three nights of 1M tasks.

**The choices.** Once from 32 KiB for one tape in one batch: batches grow when the disk is behind, so bytes are
written twice only while it has time to spare, and a lone call still commits with one sync. For the same reason
no timer spaces the syncs. The two kinds of compression could not be told apart here; the leader's is done once
and not three times, skips the files, and saves the network too. Checkpoints' pages are compressed as well:
`lz4` in blocks of 4 KiB took a night's packs from 52 MB to 29. How often to checkpoint was not varied. All of
these should be timed again on a quiet machine.

**Large files.** Half of a writer's time went into clearing new pages of the cache. The bytes run, 3,000 tasks,
one run each, at a load of 165 to 180:

| blocks go | MB/s a store, 2 entries in flight | 4 in flight | store CPU, ms a task |
| --- | --- | --- | --- |
| through the cache (`a4c020f`) | 248 | 304 | 10.8, 9.4 |
| around it (`227def7`) | 214 | 282 | 10.2, 9.1 |
| around it, unless the tape is being read | 271 | 288 | 9.8, 8.9 |

Bulk partitions now have four in flight. They took the last way, for its CPU, until blocks came to [take turns](blocks-beside-tasks.md).

**What removing a night left behind.** Three nights of 1M tasks left 1.9, 3.8 and 5.6 GB of logs, which were
purged only from 512 MiB a shard; an idle log is now purged from 64 MiB. Memory did not fall at all, so a store at
its limit would have stayed there. Of 640 MB, 210 were in use, half of that leaders' recent files, which now
expire. The allocator gave back only whole huge pages, and only while a thread allocated. Three nights of
500,000 tasks now leave 0.97, 1.15 and 1.22 GB of disk and 1.43, 1.56 and 1.57 GB of memory, on the three stores
together. That levels off, but much of the memory is the allocator's. Those nights wrote 4.2, 6.1 and 7.5 kB a task, at
falling rates; smaller batches are the likely cause, and that has not been shown.

**Then still short** ([since improved](other-shapes.md)). `bench/bytes` gave 29% of `fio`'s best (222 MB/s a store, against 2,325 for the disk) at a load of 130,
and the small tasks beside it waited 360 ms at p99, against 24 alone.

**Around it**, by reasoning alone:

- Checkpoints sync every 2 MiB, and tapes whenever 2 MiB is unsynced, so a log's sync never queues behind
  a heap of dirty pages.
- A checkpoint appends its changed pages to a new pack. A pack that is less than half live is written
  again, which bounds the disk at a small multiple of the tables.
- A shard's partitions share log files, so an idle partition would pin them all until its own checkpoint
  fell due. The log names such partitions, and they checkpoint early.
- Bulk tapes drop their oldest pages from the page cache. With a bound of 128 MiB, 184 MB of a store's
  1.2 to 1.4 GB of tape was cached after the bytes run; that includes small files, which have no bound.

**What is not caught.** Damage to the very end of a log looks like a torn tail, and is cut off. With replicas that is an old disk,
which is safe. Damage further in is given away by [the serial numbers](../crates/store/src/disk/serial.rs) of the batches behind it.

## When the disk is the limit

**Problem.** Nights fell from 240,000 tasks a second to 90,000, for 20 s and more at a time. We had suspected checkpoints. But the cores were idle
then, and the disk stood at 400 to 450 MB/s. `dd` into new files fell likewise, from 2,100 to 470 MB/s after 15 GB, while writing over the same 4 GB kept 2,400.
That virtual disk is slow to find new space, and the logs, which are two fifths of our bytes, nearly always took new space.

**Options.** Fewer bytes: three quarters of them are the tasks' random files and messages, so little is to be had. The engine's own reuse of files: it keeps
them for ever, and three nights had left gigabytes. Or [spare files of our own](../crates/store/src/disk/spares.rs), with a purge as soon as checkpoints have freed something; chosen.

| tasks a second in a night of 10M, at `a75f3d2`, in pairs | | | |
| --- | --- | --- | --- |
| old files are written over | 106,360 | 126,356 | 95,856 |
| they are deleted (`MAX_SPARES` 0) | 101,506 | 102,858 | 83,590 |

Every pair favours spares, by 5 to 23%, but the host's speed changed within the second pair. That host was also so slow that it seldom reached the disk's limit, so the
case that this was built for has hardly been measured.
