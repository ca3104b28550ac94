# The first runs on separate machines

> This is a record, not a decision. Its power cuts found a bug that lost acknowledged files, and led to [a stricter rule for rejoining](rejoining.md).

[The present figures](runs/separate-machines.md) replace these. They had eight virtual machines of 8 cores and 32 GB, on busy hosts, and ran `586a26a`.
All but the failed power cuts were verified.

| run | outcome |
| --- | --- |
| 40M tasks, with a store, 250 workers and a submitter on each machine | 181, 214 and 215 s; 98 to 106 µs of store CPU a task; 34 to 67 handovers for slowness |
| 3 and 8 stores, each pinned to four cores; one run each | 82,080 and 218,869 tasks a second |
| four stores, and four more during the night | from 120,000 to 216,000 a second |
| six stores at 150,000 a second: a power cut, a destroyed store, a cut | stalls of 1.2 to 1.4 s; ready to started 156 to 172 ms at p99; the rebuild took up to 92 s |
| the same, on hosts that withheld 40%: a slow store, and 200 workers killed | 51% of the pace, from 75% before it; the last 1,400 tasks took 17 s |
| the bytes run on 3 and 8 stores | 152 and 120 MB/s a store |

## Before those

These had four stores, three machines for workers, and one for submitters and checks, of that kind. Except in the repeated power cuts, the stores ran
`b7deca8` without the change in `f98e67a`, in which every replica ran every call. A night of 16M tasks ran at 176,000 a second, verified, for 108 µs of store CPU and 650 bytes
a replica. One of 8M, paced at 117,000, reached 113,000, with ready to started at 213 ms at p99.

The three runs below had 16 work partitions, 300 workers of 64 slots, and a night paced at 12,000 tasks a second. Beside it, twelve clients
put files of 100 bytes to 1.5 MB and twelve sent mail, and each answer was recorded. Afterwards every file was read back, and
every mailbox was read to its end.

## Power cuts: failed

Each store lost power in turn, for 3 s, and then all four at once, five times, 20 s apart. A cut drops what was not synced:
a file that was appended to without fsync beside each store was empty after every one. A drive's own cache is not tested.

| | outcome |
| --- | --- |
| acknowledged files | **50 of 10,634 could not be read**; the five errors that were kept say that there is no such file. None had wrong bytes |
| acknowledged messages | all 16,287 that were sent before their mailbox was read came once, in order |
| the night | **hung at 1,504,300 of 1,800,000 tasks**, so it could not be verified |
| the longest call | 1.4 s when one store was cut; 7.2 s when all were, of which they were off for 2 |
| `tablestack status` afterwards | exited with 0 |

**The cause is a healthy log that is taken for a damaged one.**

1. The log's engine makes an empty `.rewrite` file, and does not sync its header. A power cut leaves it without one.
2. At the next start the engine writes the header again, in its first format, which is 8 bytes shorter: it has no alignment.
3. The file's first record then lies where `disk::engine_flaws::check` expects an alignment of 0.
4. At the start after that, the store logs `its header has changed`, and sets that shard's whole log aside.

This happened 37 times. Step 4 needs no power cut, only a start. Since all replicas have the same history, all can do it at once,
and the partition then goes on from its checkpoints without a word about what it has lost. The files that were set aside
have version 1 in their headers. `20776f4` fixes the mistaken check.

## Power cuts, after the fix: passed

A checker who wrote none of the code repeated that run once with `fd22e72`, which has `20776f4`, on fresh machines of the same sizes and roles.
The scripts, the load and the nine cuts were the same. The schedule was rebuilt from the first run's logs, and matches it to about a second.
The night's seed was 1, the default; the first run's was not recorded. Again the unsynced file was empty after every cut.

| | outcome |
| --- | --- |
| acknowledged files | all 11,155 were read back with the right bytes |
| acknowledged messages | all 11,776 came once, in order |
| the night | done in 165 s; `verify --allow-reruns` passed all 1,800,000 tasks and 3,599,989 files. There were 801 reruns |
| logs taken for damaged | none, against 37 |
| the longest call | 1.3 s when one store was cut; 5.0 s when all were, of which they were off for 2. No call failed |
| the operator's query | all 148 found capacity and leases equal; the slowest took 5.3 s |
| `tablestack status` afterwards | exited with 0, and every replica voted |

All 44 `.rewrite` files still had version 2 in their headers, since the fix also syncs a log's folder when it is opened. So this run
did not reach the corrected check of a version 1 header, which has a unit test. Nor does it show what a partition does when all its replicas set their logs aside.
Since `fdc08e9` it [serves nothing, and says why](rejoining.md).

## A cut, a slow store and a lost one: passed

| fault | the longest call | tasks done in the worst second |
| --- | --- | --- |
| one store cut off from everybody for 15 s | 1.2 s | 3,000 |
| one store slow for 15 s: 100 disk operations and 10 MiB a second, 50 ms of delay, 100 Mbit/s | **3.1 s** | 1,000 |
| one store destroyed, and started 58 s later on a new machine with an empty disk | 1.4 s | 6,000 |

The rate was back within a few seconds each time. The slow store began to hand over its partitions after 2 s. The new one,
with about 1.4M tasks stored in the cluster, voted in all its partitions 3 s after it started.

All 1,500,000 tasks were verified with all their files, and none ran twice. All 7,515 files were right, and all 8,067 messages came once
and in order. No call failed. All 123 queries found capacity and leases equal; the slowest took 4.3 s. Ready to started was 70 ms at p99.
