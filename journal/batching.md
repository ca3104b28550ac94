# Batching: two entries in flight, and no timer

> Under load there was later [a timer](gathering.md), and there is now [a steady pace](steady-pace.md).
> Since then, [one entry in flight](store-cost.md) and [four](separate-machines.md) were each run once, and neither was clearly better. Bulk partitions [have four](blocks-beside-tasks.md#what-came-before).
> A leader whose disk is slow now [hands over](slow-stores.md).

**Problem.** A worker finishes a task every 13 ms or so, so calls arrive one by one, and batches must form at
the store. Every entry costs two messages to each follower, three writes and a pass of the scheduler, however
few calls it has. But a dependency should cost about one commit, so a lone call must not wait.

**Options.** The choice rests on reasoning; only the last was built.

1. *An entry for each call*, as in the engine's spike. Writes and messages can still be shared, but Raft's
   bookkeeping, the header and the scheduler's pass cannot.
2. *Gather for a fixed time.* Too long when idle, and too short when the disk is slow.
3. *One entry in flight.* The batch is as large as a commit is slow, with nothing to tune. But a call waits for
   the rest of one commit and all of the next, and the disk idles while the kernel runs.
4. *Two in flight.* As 3, with one entry on the disks while the other is applied.

**Choice.** 4. Calls go into the entry as their clients encoded them, and attachments end to end, as they will
lie on the tape. Each class of call has its own queue and its own share of an entry, so a submitter cannot
starve a lease. A heartbeat starts no entry, and rides on the next.
With strictly one exchange in flight, a worker's result could then wait behind its own heartbeat for up to 100 ms. But a heartbeat
says nothing and every counter is cumulative, so a report simply replaces it.

Ticks may exceed the limit. Otherwise each would wait for a commit, and a lease of 50 ticks would be longest
just when the store is busiest. All of a shard's partitions tick together, and share the write.

**Measured.** In a night of 1M tasks on 2,000 workers, the `replica` crate's and `raft`'s own functions had 556 of the
26,984 samples of the shard threads (2%); most of the rest were in the kernel and its tables. The machine was
heavily overloaded (load average 80 to 110 on 32 cores), which makes batches large, so expect more when it is not.

**The leader's own disk.** A leader sends an entry while it writes it, but commits only once its own write is
done, though two followers would be a majority. So the bytes are on the tape of whoever answers, and memory
cannot fill with entries that were applied and never written. The price is that a slow disk slows the
partitions that it leads. One that is stuck for an election timeout loses them.

**A wrong guess.** `raft` counts messages in flight, so the bound in bytes works by shrinking its window to one.
Its own way out of a full window is to free one message for each heartbeat. After a cut that lost a whole window,
a follower was still behind 20 s later. A full window that does not move for half a second is now sent again.
That could [clog a slow link](separate-machines.md), so the follower is first asked whether it has a gap.
