# Lineage

**The problem.** `files.writer` named a file's task only until `job rm`, and a task's reads were dropped when it ended. So "which results came from this sample?" had no answer. The record must commit with the result, cost the stores under a tenth, stay while any descendant does, and be quick to follow both ways among ten million tasks.

The options below were weighed by counting messages and rows. Only the chosen ones were built.

## What a version is

| option | verdict |
| --- | --- |
| path and time | A move breaks the chain, and a directory's move changes no row of its files |
| `VersionId` (inode and the bytes' address) | It guards against a restore that gives out an inode again. But a restore takes the records back to the same instant as the counter, so within one cluster no two records disagree. A version that a user has written down before a restore may mean another file after it |
| **the inode** | Each write makes a new one, a move keeps it, and the lease and the plan already have it |

## The indexes

An inode names the partition that made it, which is the one that committed the task. A commit's inodes are consecutive, and the record takes the next one as its number. So the records are their own index from version to writer, and are only appended to. Old pages go cold, and are evicted as any table's are.

For the other direction:

| option | at the commit | a query |
| --- | --- | --- |
| a row at the version's maker | a message for each input from elsewhere, and an entry at its receiver | one partition, and the messages in transit |
| **a row at the reader** | one insertion for each input, and no message | one lookup on every partition for each level |

Queries are rare and commits are not, so the row stays at the reader. No index has paths, since it would be as large as the records. A deleted path is found by a scan. Outside objects are indexed by their URL alone, so that a URL needs none.

DataFusion's recursive queries join whole tables, and push no keys into the recursive term. So the views `ancestors` and `descendants` do the walk by index, and the recursive query remains as the form that users can change.

## Dropping records

| option | verdict |
| --- | --- |
| a time limit alone | It loses the ancestry of files that are kept |
| counting readers by messages | Each edge costs two messages. A file's deletion may also overtake its reader's message, since they come on different streams, so it would need a guessed delay |
| asking whether the output's bytes are still referred to | An empty file has no bytes, and an append passes its blocks on |
| mark and sweep over all names | Names move between partitions during the scan |
| **a poll when an orphan is due** | Nothing at the commit. Each deleted output costs a message to its maker, and each due orphan one lookup on every partition, 1,024 at a time |

The poll is exact: a task commits only while its inputs exist, so every reader's row was written before the poll began. A chain of orphans goes by one link a second. A poll waits for a partition that is down, and orphans gather meanwhile.

A deleted file must say whether it has a record, or `sim` tasks would pay for the message. A program's output is sealed, which says so. A function's output takes the larger mark `Revision`, with `is_traced`.

Partitions do not know jobs' names. Partition 0 keeps a job's name from a partition's first record of it until the last is dropped. If a job is cancelled and removed before that first message arrives, its records have no job name.

## Functions' values

A file that came from a sample through two futures had no ancestry.

| option | verdict |
| --- | --- |
| A record for every function, with its value named like an outside object | Not built. Each empty call would pay for it, and nothing would keep the record alive until its reader commits |
| The worker reports the versions that it has read | Not built. Each value would have to carry its version, in the rows and in every read |
| **A function that has a record anyway gives its value an inode, and offers that to its followers** | Chosen. A function that reads such a value has a record too, so the mark spreads only from files |

The offer goes just before the news that the task is done, on the same stream. The value counts as an output until its job is removed, so the rule for dropping records is unchanged.
A follower counts only the values that its call lists. A call with over 64 lists none, so [its worker reports them](bugs/many-prerequisites-become-ancestors.md). The cost was not measured; a graph that touches no file sends no offer.

## Figures

All were taken on a machine with three times as many runnable threads as cores, so the times are upper bounds.

| what | method | figure |
| --- | --- | --- |
| the stores' CPU | `perf` of three stores in a debug build, over 20,000 programs of one or two inputs and one output | `Recorder::record` is 0.8% of the samples. All of `conclude`, which contains the hook, is 2.4% |
| a record of two reads and a write | `cargo bench -p tablestack-lineage --bench records -- 10000000` | 199 bytes encoded, with its indexes |
| one step among ten million records, from packed pages | the same | 73 µs to a version's writer, and 258 µs to its readers on all 64 partitions together |
| `fs lineage` of one file, with the process's start | the 20,000 programs, debug build | 0.3 to 0.4 s |

### Among ten million

Ten million real programs did not fit: at a load of 250 they ran at 83 a second. So a build in which `sim` tasks leave records too (one line in `is_traced`) ran the layers of `bench/lineage` as `sim` tasks, on one store of 16 partitions.
That took 20 minutes, and left 2.0 GB on disk. A release build then opened the folder, on eight favoured cores. The times are of the whole command, for 27 files each.

| `fs lineage` | tasks found | medians of three runs | worst |
| --- | --- | --- | --- |
| a file's ancestry | 100 | 0.08 to 0.09 s | 0.10 s |
| what came directly from an output | 1 | 0.06 s | 0.08 s |
| the same for a sample | 10,000 | 0.45 to 0.62 s | 0.72 s |
| a path that names no file, which takes a scan; once | 0 | | 2.0 s |

Not measured: three stores at that size, and the share of checkpoints and deltas.

## Tests

The simulator runs no programs or functions, so it makes no records. The kernel's scenario `lineage` runs functions on the real services instead, with seeded moves, deletions, clock leaps and orders of delivery, and compares the records with a model.

`scripts/check investigation` plants a bad input and a slow worker among 100,000 programs, and kills two stores in turn. Its first run passed, in 209 s with a debug build at a load of 250.

## Not built

- Nobody tells the cluster of an outside object's deletion. An export's record stays as long as [its receipt](outside.md#receipts).
- A spawned task's descent from its parent.
