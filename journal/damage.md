# Mending damage

> Since then, [a log of our own](one-log.md) has replaced `raft-engine`, and [holders](holder-process.md) mend large files. [The refill](refill.md) overturned two of these rules.

**Problem.** Checksums kept damage from being served, but nothing mended a tape, so three bad sectors
over the years could lose a file. Worse, a leader that read an old entry for a follower could not tell
released bytes from damaged ones, and sent both.

**Options**, by reasoning alone.

- *Treat a damaged tape as an old disk*, and catch up by checkpoint. One sector costs a whole tape.
- *Release tape only when the log that covers it has gone.* Any change is then damage, but deleting frees
  nothing while a replica is down.
- *Ask the tables.* An extent that has changed and is still referred to is damaged. Every replica has it at
  the same address, so it is fetched like any other, and written in place. Chosen.

The *scrub*, which reads the whole disk in the background, asks its shard for 1,024 rows at a time. A frozen image would be simpler, but a pass takes hours,
and the image would keep every page that had changed meanwhile.

A committed entry whose bytes no replica in reach has is sent on as it is, or one lost file would keep a whole
replica away. One that is not committed stops the store instead.

**What fuzzing found.** `raft-engine` did not survive three kinds of damage, each of which would have stopped a
store at every start. It allocates as much as a file's header says, and that has no checksum; it tries to
truncate an older file that it has opened for reading; and it panics if an older file ends early, between two
batches. The last cannot be seen beforehand, so the panic marks the log, and costs one more start. Brief runs
of the fuzzer, on logs of one file, had found none of these.

**A torn tail, or damage.** The engine cuts its newest file at the first bad record. Batches carry [serial numbers](../crates/db/store/src/disk/serial.rs), which give away a
cut that takes saved ones. At first we let the engine cut, compared afterwards, and saved the file again from memory; a store that died
in between had lost it. Putting the cut off until the engine has opened would not do either, since it writes a new header at once. So our
own file system refuses it. That must know the log's *badge*, a random mark that stands beside each serial number, before the engine has read anything, so the badge has a file of its own.

A log that is damaged for one partition is copied to `damaged/`, and not moved. Moving it would harm the shard's other
partitions, so that unrelated damage on two stores could stop one. Hard links would not keep it, since files are written over.

**A purge's copies** have no serial numbers, so damage in the newest file of them was still cut off. Only a purge that is under way can tear that file. So each purge that ends
notes how far the file goes, in a file of its own, and no cut may go below that.

*[The refill](refill.md) has overturned the next paragraph, and the rule above on committed entries.*

**A tape that is older than its checkpoint**, as in a copy of a running store's folder, was trusted until the scrub came to it. `status` was content meanwhile, and three such restores in a row
lost every large file. Reading the tape at each start would take hours. Setting the checkpoint aside would stop a partition over one file that all replicas lack, and a tape rightly lacks what was freed
while its checkpoint was on its way. So a start only looks for holes and short files under the checkpoint's extents. The store fills those at once, and calls the replica behind until it has.

**Limits.** Damage to the very end of a log looks like a torn tail, and is cut off. With replicas that is an old disk, which is safe.
The scrub reads through the page cache, so it sees the disk only once a page has left that. It
checks the entries that a log holds, and not those that wait to be purged; damage there is found at the next
start, and costs the whole log. Writes wait while a mended log moves to new files.

## The cases in full

| damaged | found while running | found at a start |
| --- | --- | --- |
| blob log | The bytes are copied from another replica. | The same. Bytes of an entry that is not known to be committed count as the log's. |
| volume | The blocks are copied from its other holders. Volumes have a scrub of their own, at 32 MiB a second. | The same. A holder serves at once, and reads its volumes back meanwhile, at 256 MiB a second. `status` exits with 1 until it has. |
| checkpoint | It is rewritten from memory, and evicted pages are copied from another replica. | It is set aside in `damaged/`, and the replica catches up. A start leaves the pages of a checkpoint over 16 MiB to the scrub. |
| log | A checkpoint replaces the entries. The log moves to new files once the disk has room for a copy. | It is set aside in `damaged/`, and the affected replicas catch up. |
| map | It is rewritten from memory, as are the identity and the log's salt. | The store uses the bootstrap map until it hears a newer one. Replicas that had moved to the store catch up anew. |

**After every start** a store reads all its blob logs at the disk's speed, and copies what is missing from other replicas. During this *refill* the replicas vote and serve, but `status` calls them behind.
If the only good copy is on a store that does not answer, readers wait as in any outage.

**After a move** the old store may have the last good copy of some bytes. It keeps its blob log until all the partition's voters have everything, and a new replica does not vote while it lacks bytes that a running voter may have.
`node remove` waits for these copies. If a store that is gone may have had the last copy, the command needs `--accept-data-loss`.

A store also stops if an entry is damaged before it is applied.
