# Files' bytes are written once, when the disk is busy

> Since then, large files go [straight to holders](holders.md), and a busy store keeps the small files of all its partitions [in one file](one-log.md).

**Problem.** The night's 30 TB of files do not fit in memory, so rows hold only addresses, and the bytes lie on
[the tape](../docs/architecture.md#bytes). They must be durable before they are acknowledged.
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

**A wrong guess.** 256 KiB was the first choice. It wrote large files once, but on a quieter machine the night's entries were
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

**Choice.** Once from 32 KiB for one tape in one batch: batches grow when the disk is behind, so bytes are
written twice only while it has time to spare, and a lone call still commits with one sync. For the same reason
no timer spaces the syncs. The two kinds of compression could not be told apart here; the leader's is done once
and not three times, skips the files, and saves the network too. Only one of these settings has been
run again on a quiet machine: [putting all small files in the log](ready-to-started.md), which was worse.

The blocks of large files [go their own way](blocks-beside-tasks.md), and the log [writes over its old files](spare-log-files.md).
