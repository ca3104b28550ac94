# A replica asks for the bytes that it lacks, and gets them faster than they are written

> Since then, large files are [on holders](holders.md), and a replica is [offered pages by their hashes](rows-beyond-memory.md).

**Problem.** A replica that the log had left behind was sent a checkpoint with all the partition's live bytes. With 300 MiB at a `--catch-up-rate` of 3M, beside a writer of 30 MiB a second,
that took 100 s. By then the leader had dropped the log after that checkpoint, and it began again, for ever. `status` exited with 0 from the second round on, because the replica voted.

**What to send.**

1. *All above the end of the receiver's own checkpoint.* No reading, but it believes the disk, which may be an old copy whose tape is older than its checkpoint, or damaged.
2. *What the receiver finds missing.* It has the rows before the bytes, and the rows have the checksums. Chosen.

Reading all live bytes in every round would itself outlast the log. So a store remembers how far it has verified each tape, until it stops. That is sound because a freed extent never
lives again, except after a forcing or when tables have diverged, and then it reads everything anew. Before it reads a segment it syncs it and drops it from the page cache,
since the run before may have been killed before its sync, or by one that failed.

**How to converge.**

1. *Keep the log until the transfer ends.* Its disk would have no bound.
2. *Double the rate in each round.* If writes are 200 times the rate, the backlog grows for seven rounds first.
3. *Send what is logged meanwhile on top of the rate,* as for a follower that is fed from the log. Each round then leaves less than it brought, and the whole takes about the missing bytes divided by the rate. Chosen.

All pages are sent again in each round. So large tables earn more for each logged byte, enough that they take no more than a quarter of the kept log.
An extent that the leader has freed and released since the checkpoint is left out, where it used to be reported as lost.

**Who is behind.** Only a leader can say, since two stores' answers are from different moments. It names a follower that lacks what was committed three to six seconds ago,
until that has what was committed a second ago. A single threshold of a second would have failed `status` whenever a disk hiccuped.

**Measured.** In the case above the replica was sent its checkpoint within a second, and was level at the first look, after 30 s.

**Wrong guess.** We thought that the rounds would shrink to nothing. But a round has a fixed cost: a checkpoint is written, sent, synced and installed. At a load average above 200 that took 3 to 5 s,
in which 12 MiB were logged against a `--kept-log` of 2M, and the test saw over forty rounds of the same size. Large tables and true bytes would do the same to the default.
So option 1 came back with a bound: the kept log doubles with each transfer in a row, six times at most, and not on a store that is short of room.

**The price.** The stream is requests and answers of 32 MiB each, so it pauses for a round trip and a read between them. A link that cannot carry the rate and the writes together still never converges.

## The rates, and how much log is kept

A replica that is only a little behind is sent the log instead of a copy, at `--catch-up-rate`, or as fast as possible if commits wait for it.
A leader keeps up to twice `--kept-log` (1G) of each partition's log for that. If a replica needs one copy after another, because each takes longer than that log lasts,
the leader keeps twice as much each time, up to 64 times as much. It goes back to the usual ten minutes after the last copy, and whenever its store is short of disk or memory.
