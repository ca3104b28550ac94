# The large files of format 11 become volumes

**Problem.** Format 11 kept the blocks of large files on the blob logs of bulk partitions, and format 12 keeps them on holders. An upgrade must not need room for a second copy.
It must survive a kill at any step, a replica that lagged, logs that still hold `PutBlock` entries, and uploads that were under way.

A segment already has a volume's layout, so every option renames files and copies no byte. They differ in who may touch a file while old entries are still replayed.

| option | built | why not |
| --- | --- | --- |
| the replica and the holder share the file, and replay writes into it | no | This was the plan. But a leader sends zeros for bytes that its rows no longer name, and a lagging follower would write those over blocks that its holder had just fetched. The holder's holes would also fail the check of the log at a start |
| the replica keeps its files until its first checkpoint of format 12 | no | Until then the holder must neither deny a block nor ask its owner, and each store gets there at another time |
| hard links, which the replica's own release removes | no | It is the first option under two names |
| rename at the start, after which a bulk replica has no bytes at all | yes | Chosen |

**The choice.** Each acknowledged block is on a majority of the disks before the upgrade begins. So Raft need not carry bytes again: a bulk replica sends its old entries without their blobs, and shows its store no extents.
The refill, the scrub and the catching up then need no case for it. A lagging store gets the rows from the log, and its holder fetches the blocks.
Blobs under 32 KiB were synced only in the log, so they are written to their segments before the rename. Every start repeats these steps, and none replaces a file that the holder has. No mark is needed.

**Rows are converted in one step**, where the plan had many. The handover of all rows is one step already, and a block has one row for each MiB. This was not timed on a large cluster.

**Two wrong guesses.**

- We meant to take a volume's holders from the partition's own copy of the map. That copy is sent only when a store joins, so it shows the replicas from before any move. The partition now asks partition 0, and answers no read until then.
- The plan counted unlinked uploads as linked. That would have leaked every upload that the stop interrupted. The partition asks each upload's maker once instead.

A store's holder is named by the store's number, and not by a key in its folder. Otherwise the partition could not name a replica that is down.

**Cost.** An upgraded cluster keeps its bulk partitions, with their threads and logs, even when they own nothing. Their stores open those logs twice at each start.
Every holder reads all its inherited bytes once, before `status` is content.

**Trials.** [The recorded clusters](../docs/formats.md#the-test) open, end their jobs, and give their disk back. One test kills all stores at four points of the upgrade, and then rebuilds the other two stores from the one that had lagged.
