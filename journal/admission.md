# The store weighs a call before it logs it

**Problem.** One call of 1.8 MB took more than 1.5 GB on every replica. It was committed before it ran, so it killed a majority again at
every start. A read-only credential did the same in four seconds. The caller chose its call's class, and a full store took whatever said it was vital.

**Options for knowing the cost.**

1. *Bytes alone.* But two bytes of a path make a directory of about 150, and three bytes of an edge made a page of 6.6 kB. A limit in bytes that is safe for those is too small for honest calls.
2. *Decode once, at the socket, and queue the decoded call.* A decoded list is up to 36 times its bytes, so the queues would hold the very inflation that we want to bound.
3. *Decode at the socket, count, and drop.* Chosen. Queues hold only bytes, the kernel is unchanged, and the second decoding is on the socket threads. In a profile of a night of 600,000 tasks, weighing and admitting took 1.3% of the stores' time.

Decoding is bounded by counting the bytes that are not inside a string, which postcard lets one do in thirty lines.

**What is in flight.** Each request reserves its weight from a budget for the whole store, since a bound for each partition multiplies by their number.
A request that finds no room is refused as busy, and not made to wait: a worker's heartbeats share its connection. The last request may overdraw the
budget, so that a heavy call is not starved by light ones.

**Removing an amplification came before limiting it.** [Sparse task numbers](many-jobs.md) now cost a row. A client's call leaves no loans behind once a partition has
2,048. Lookups' answers are kept apart from those of changes, which an observer could otherwise have pushed out. Paths over 512 bytes get no shortcuts,
which cost the square of their length.

**Measured** on three stores with `--memory-limit 1050M`, on a busy machine, one run each. The later build was not a release build.

| attack | before | after |
| --- | --- | --- |
| 300,000 scattered edges in one call; 5,000 deep paths | two stores pass 1,500 MiB, and again at each start | refused |
| an observer's lookups, for 40 s (limit 1400M) | three stores pass 2,000 MiB in 4 s | with names of 2,000 bytes: refused. With 64 lanes of legal ones: at most 514 MiB |
| 48 lanes of the heaviest legal calls, until the stores are full | not tried | peaks of 1,155 MiB, and 1,220 with 96 lanes |

**A wrong guess.** We thought that the budget alone bounded the overshoot past the limit, and the flood peaked at 1,491 MiB. Followers of a busy partition
[put off its entries](patches.md) for up to four seconds, so they did not know what they had already agreed to, and said too late that they were full.
Now a leader stops patching when its calls weigh far more than their bytes and a replica has little room.

**What remains.** The heaviest call is judged by the free memory of the store that leads, so stores are assumed to be alike. Weights are estimates: a write to a frozen page also copies that page.

## The rules in detail

A call's weight is 8 bytes for each of its bytes, 2 for each byte of its blob, 512 for each row that it can touch, and 256 for each task that it mentions.
A row is a task, an edge, a message, or a part of a path.

| a call's class | is | a full store | in flight at one store |
| --- | --- | --- | --- |
| vital | a worker's report, a deletion, steering a job, changing the cluster, or a step that only drains a mailbox | takes it | a sixteenth of `--memory-limit`, and at least 32 MiB. Light ones are bounded by each partition's queue instead |
| lookup | a transaction that only reads names | takes it | as much again, or 8 MiB for each observer's credential |
| growth | all else, also a rename, a new job, and any other call with a blob | refuses it | as much again |

The last call may overdraw its budget, and light calls (up to 256 KiB) may go on to twice the budget. Beyond that the store answers
"busy", and the client tries again by itself. What vital calls and lookups leave behind is bounded on each partition:

| what | at most | on a store that [starts no tasks](../docs/disks.md) |
| --- | --- | --- |
| transactions that wait for names from other partitions | 32 MiB of weight, and 4 MiB of lookups | 2 MiB, and 4 |
| the dedup table, with the answers to calls that may be repeated | 64 MiB, and 1 MiB of lookups | 4 MiB, and 1 |
| workers that are there, or were lately | 32,768 | 2,048 |

A read answers with a page of at most 4,096 rows, which ends early once its bodies or errors come to 1 MiB.
