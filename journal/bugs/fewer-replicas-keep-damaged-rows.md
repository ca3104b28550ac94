# `replicas set 1` kept a replica that could not start again

*[The leader now waits for the read-back](../safe-means-safe.md#who-reads-back-before-voters-leave), and `Ask::ReadBack` is gone.*

**How it showed.** The checkpoint packs of one running store of three were zeroed. `replicas set 1` exited with 0 and dropped the two sound replicas. At its next start the store refused to run, and the partition was gone.

**Cause.** [The first fix](fewer-replicas-keep-a-damaged-one.md) read back only the blob logs. Checkpoints and logs were left to the scrub's next pass.

| option | verdict |
| --- | --- |
| The refill checks the checkpoint too | It would repeat the scrub's code, and miss the log's files, which all partitions share |
| Wait for an ordinary pass of the scrub | It reads every blob again, at 8 MB a second |
| **A pass of the scrub at full speed, without the extents** | Chosen. It already checks and mends all else that a start reads |

**Fix.** `Ask::ReadBack` also raises each scrub's `Doubt`. All the store's replicas are behind until each scrub has made a whole pass that met no damage, so a mended file is read again too. Damage that waits to be mended counts as one wanted value, so the command fails after its timeout, and drops nothing. Nothing stored or logged has changed.

**Tests.** `fewer_replicas_keep_no_damaged_checkpoint` and `fewer_replicas_keep_no_damaged_log`. The simulator has no scrub. Their first versions passed without the fix: a small pack is replaced by the next checkpoint, and the log writes its last block again from memory. With damage in an earlier block, the log loses its partition just as the checkpoint does.

**Limits.** Damage that comes after the reading is not seen. A store that is down is not asked, and one that restarts meanwhile checks only what any start does, which leaves out most pages of a checkpoint above 16 MB. A page that no replica has keeps its store behind until that restarts.
