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

**The choice** is 256 KiB. It writes large files once. A lightly loaded store has small entries, and
commits with one sync; a busy one has large entries, and saves bandwidth just when that is short. The
first two runs of the night made this setting look the slowest, and the next three did not bear that out.
It should be measured again on a quiet machine.

**Around it**, by reasoning alone:

- Checkpoints sync every 2 MiB, and tapes whenever 2 MiB is unsynced, so a log's sync never queues behind
  a heap of dirty pages.
- A checkpoint appends its changed pages to a new pack. A pack that is less than half live is written
  again, which bounds the disk at a small multiple of the tables.
- A shard's partitions share log files, so an idle partition would pin them all until its own checkpoint
  fell due. The log names such partitions, and they checkpoint early.
- Bulk tapes drop their oldest pages from the page cache. With a bound of 128 MiB, 184 MB of a store's
  1.2 to 1.4 GB of tape was cached after the bytes run; that includes small files, which have no bound.

**What is not caught.** Damage in the middle of the log's newest file can look like a torn tail, and is
cut off. With replicas that is an old disk, which is safe. With one store it loses the later entries.
