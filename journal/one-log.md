# A store has one log, one writer, and one file for a batch's blobs

**Problem.** Each replica thread had a log and a writer, and each partition a blob log with a sync of its own. The counters of each thread
in `/proc` showed where that went, for a task on all three stores, at `977bb65`. The payload is about 4,000 bytes.

| night | writers, µs | bytes that they wrote | bytes that the system charged them | checkpoints, bytes |
| --- | --- | --- | --- | --- |
| 1M, on disk | 14 | 4,050 | 4,690 | 600 |
| 500,000 at 60,000 a second, on disk | 23 | 4,270 | 4,790 | 320 |
| 5M at 80,000 a second, on tmpfs | 18 | 5,640 | | 600 |

So the syncs' partial blocks cost 500 to 650 bytes. Where syncs are quick, batches are small, and 1,600 bytes of files were written twice.

**Options.** [A spike](spikes/log-layouts.c) wrote 600 MiB in batches of 1 MiB, twice, on a disk that others were using.

| layout | seconds of writing | of punching | of CPU |
| --- | --- | --- | --- |
| one file and one sync; the entries are punched out from between the blobs later | 0.85, 2.16 | 0.21, 1.78 | 0.38, 0.46 |
| the same, around the cache | 0.78, 1.39 | 0.34, 0.30 | 0.14, 0.14 |
| a log that is written over, and a file of blobs | 1.37, 3.07 | | 0.35, 0.41 |
| **the same, with the log around the cache** | 1.40, 1.56 | | 0.29, 0.34 |

**Choice.** Two files, and so two syncs for a busy store's batch. One file around the cache would save about 1 µs a task more, and a sync's time on each commit. It was not built beyond the spike:
fetches would need a cache of our own, and no file could be [written over](spare-log-files.md).

`raft-engine` could not stay. It checks and reads a batch as a whole, so each partition would read all the others' entries. The [new log](../crates/db/store/src/disk/log/mod.rs) has a checksum for each entry.
It also hastens no checkpoint. It copies the few entries that keep a file.

**Measured**, in turn, on a machine with a load of 20 to 100, so the times mean little:
`tablestack bench --tasks 500000 --rate 60000 --sample-files 2000`.

| | writers, µs | bytes a task, by `bench` |
| --- | --- | --- |
| `8255b81f` | 43 | 4,806 |
| one log | 12 | 4,567 |
| and 4 ms between batches | 9 | 4,371 |

The last row is not adopted. It was measured before [the beat](beat.md), and not with jobs that wait for each commit.
An unpaced night of 1M then wrote 4,750 bytes a task by `bench`, in one run. By the time the cluster stopped, the writer had written 4,320, and checkpoints 780. Those are the next thing to cut.

**Cost.**

- Damage to an entry now harms one partition. But damage to a batch's directory, if a start meets it before the scrub, costs the store all logs that reach back that far, and not one thread's. Each batch [now has two directories](bugs/damaged-directory-costs-all-logs.md).
- Each entry with shared blobs takes about 60 bytes of memory for as long as those live, and a line in a list on the disk. If that list is damaged while the store is down, up to 64 MiB must come from other replicas.
- The map partition's writes wait for the others'.

## What is on the disk

An idle log shrinks to a few files of 16 MiB. A busy store keeps the small files of all partitions together, in `blob_logs/shared/`. A checkpoint stays until no query reads it.

A task of [the night](../docs/night.md) costs about 1.4 kB on each replica. A large file is written once. A lightly loaded store writes small files twice, to answer sooner.
