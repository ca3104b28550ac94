# Saved rows are evicted by the branch

**Problem.** Every finished task and file stayed in memory. Three small stores slowed to a fifth by their fifth night, and stopped.

**Options.** Only the last was built. The figures for the others are arithmetic.

1. *Seal a finished job into columns.* Scans would be quick. But it helps only tasks, and a retry or a rename must unseal.
2. *Evict single pages to the checkpoints' packs.* 60M tasks are some 4M pages. Each would keep about 200 bytes in memory, and be visited by every delta, checkpoint and long query.
   That fits a month, and not a year.
3. *Store each run of 64 pages as one object.* One changed row would write all 64 again.
4. *Evict branches of 64 pages, with a record on disk that lists their addresses.* Chosen.

**What else grew with history**, found by reading:

- Each checkpoint read all rows of blobs to release the blob log, and left them unpacked. Their spans are now remembered by the branch.
- A sweep replaced pages, and deltas compared pointers, so eviction would have sent all history to the followers. Pages and branches are now also equal by their address on disk.
- A new replica held a whole checkpoint in memory. It now writes the pages to packs as they come.
- A store that was away for a minute was sent all history again. The sender now offers pages by their hashes, and the receiver finds its own through three pages of each branch.
- Each of a query's 64 portions visited every page. Portions that unpack little now share one view.

**Damage.** A checkpoint used to be rewritten from memory. Replacing the whole replica would have been simplest, but three replicas with one bad sector each would then lose a partition.
All replicas pack a page to the same bytes, so a store asks its peers by the page's hash, which grew from 32 to 63 bits for that. A branch's record is one replica's own, so it is written twice, in different files.
Making every lookup fallible was rejected: a procedure has no undo, and cannot stop halfway.

**Large joins.** A join that does not fit goes in passes over ranges of its keys' hashes, and reads the snapshot again for each. Spilling would also serve inputs that cannot be repeated, but would let any observer fill a store's disk.

**Wrong guess.** We took an evicted page to need four times its compressed size in memory. Waiting tasks compress far better, so a test's scan was cut into too few portions. Addresses now carry the size before compression.

**Measured**, once, on 32 cores at a load of 80 to 350, with the data on a file system in memory. So no figure includes a disk's delay, and rates say nothing.
The steps of `bench/month --sql-memory=205M` were run after three nights of 2M tasks. The full thirty nights have not been run.

| | |
| --- | --- |
| a store's memory after each night, with a limit of 3 GiB | 1,694, 1,838 and 1,931 MiB |
| all stores killed, until `status` is content: just after a night, and at rest | 10.8 s and 3.1 s |
| a store's memory after the second of those starts | 337 MiB |
| a count by state over 6M evicted tasks | 0.85 s, and 3.9 s of CPU |
| a task by its id, with the start of `tablestack sql` | 182 ms in one round. In another, 73 ms beside 76 ms for a query of counters |
| the join of 2M tasks with 4M files, in a fifth of the default memory | 17 s |

Stores with a limit of 300 MiB took 13M waiting tasks. They then exceeded the 428 MiB that their tests allow: 429 MiB for a takeover, and 809 MiB in a like cluster for a query over everything.
[The second is mended](bugs/query-keeps-the-pages-that-its-rows-name.md), and [the first is not](bugs/one-end-changes-all-waiting-rows.md).

**Still growing with history.** A start reads every small file back before `status` is content. A manifest has some 70 bytes for each branch, and is written whole. Each job keeps its variables in memory.

## How it works in format 12

Memory is only a cache of the checkpoints. Up to 64 pages form a [*branch*](../crates/db/tables/src/branch.rs), and a saved branch that nobody uses is *evicted*, down to its address.
A lookup reads it back. Checkpoints, deltas and starts pass over it unread. Eviction changes no row, so each replica evicts as it likes.

A lookup of an evicted row takes two reads, and its replica thread waits for them. A long query keeps nothing that it reads.
