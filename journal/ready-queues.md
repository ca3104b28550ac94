# The order of the ready queues is a table

**Problem.** Every entry of a partition's log rebuilt heaps of all the queues of all jobs, and walked the jobs twice more: to hold growing jobs back, and to report progress.
So 1,500 jobs that only waited cost 10 to 37 times what one did, and 4,000 stopped a busy cluster.

**Options.** Only the last was built.

1. *An index of jobs by their turn.* But cores are often free while thousands of jobs wait for a GPU, for memory, or for eight slots together. Each dispatch would walk them all.
2. *An index of queues by priority, and then by footprint.* A job's share is part of the key, so each of its leases would move an entry for every priority and width: thousands for the shape `mixed`.
3. *Virtual time instead of slots held.* Keys would only grow, and could be mended lazily. But that needs the tasks' lengths, and changes what the manual promises.
4. *An index of queues by footprint and owner, and then by priority and share.* A job has one entry for each footprint, whatever its priorities. A footprint that fits nowhere is passed over once for all jobs.

**Design.** A *footprint* is a width, a set of resources and labels, and a power of two of memory. Whatever edits a job's part notes the job, and only such jobs are listed anew, before and after the dispatch.
A dispatch merges the first entries of each footprint and owner in heaps, and looks into a job only when its entry comes to the top. The harnesses compare the index with one that is built from scratch.

Owners are a level of their own, with a row that sums their jobs' slots. The time of an owner's last lease breaks ties: without it, a thousand jobs that have never run would all go before another owner's second task.

**Figures.** 30,000 empty tasks wait behind a job that holds all 256 slots, which is then cancelled. Three stores, release builds side by side, one run, at a load of about 60.

| | as 1 job, before and after | as 1,500 jobs, before | after |
| --- | --- | --- | --- |
| the stores' cores while the tasks wait | 0.56 | 5.10 | 0.55 |
| the stores' CPU a task | 0.05 ms | 0.61 ms | 0.18 ms |

The target for that last figure is twice the cost of one job. What is left was not profiled. Each of those jobs has about one task on a partition, and pays there for a part and its reports.

**What went wrong.** Seeds 10 and 277 with `--needs` never ended. The smallest task of a footprint could have an older claim than the footprint's first, and ask for the only worker with it.
The first has its turn before, and would yield that worker to the next partition. Both seeds end since the smallest task's claim counts as no older than the first's.

**What remains.** An entry still costs one lookup for each footprint and owner that waits, and one for each claim, also when no slot is free. A job with tasks of 64 widths moves 64 entries when its share changes.
Owners get even shares within each partition. Workers are shared evenly between the partitions that have a backlog, so an owner whose tasks all lie on one partition gets less than one whose tasks lie on all.

Empty tasks of 1 to 1,500 MB on two workers of 8 slots and 8 GB take 1.3 s for 10,000, before and after, against 0.8 s at 100 MB each. So the queues were not the cause of that.
A reservation holds its memory, and a worker whose memory is full therefore has no reserve.
