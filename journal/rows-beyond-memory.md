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
