# After an unsafe recovery, deleting one file destroyed others

**How it showed.** `forcing-then-delete-destroys-other-files`: deleting the files of the lost time, as the runbook says, destroyed 6 of 60 old files
that every replica had and nobody touched.

**Cause.** A free took a reference from the nearest blob *below* its address, whether or not that held it. But the counts themselves are wrong too. A work
partition that goes back has names again that it had deleted or moved, so one reference is dropped twice. That frees the other files of the blob, or the
blocks under the second name of a rename, also on partitions that lost nothing. And a bulk partition that had lost the news of a link took the blocks for abandoned.

**Fix.** A free must lie within its blob. When a partition hears that a work partition has had an unsafe recovery, it keeps for good the blobs that it has then.
Each partition passes that news on ahead of all else, so no reference that came back can overtake it. A bulk partition that is recovered takes all its uploads for linked.

**Test.** `losses.rs` among the kernel's scenarios. The simulator's `--unsafe-recovery --bystanders`, with the planted bug `FreeAfterLoss`.

**Cost.** After a work partition's unsafe recovery, deleting what was written before it gives no disk back, on any partition. Finding the right counts would take a walk
over every row of the cluster at one instant. The format has two more variables and one more partition message.

**Later.** That is now so only if [another work partition had acted on the lost time](forcing-keeps-disk-for-good.md).
