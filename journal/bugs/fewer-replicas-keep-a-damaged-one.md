# `replicas set 1` dropped the last good copies of small files

*[The leader now waits for the read-back](../safe-means-safe.md#who-reads-back-before-voters-leave), and `Ask::ReadBack` is gone.*

**How it showed.** Bytes were zeroed in the blob logs of two running stores of three. After `replicas set 1`, all 16 small files were lost.

**Cause.** The voters that stay had to catch up with the log, but nobody read their blob logs. [Fewer copies of large files](../stripes.md) already had such a check.

| option | verdict |
| --- | --- |
| The leader waits until the voters that stay have read back | It needs a new word from followers, and a place in the model |
| **The command has each store read back first** | Chosen. [The refill](../refill.md) and the wait of `node drain` do all the work |

**Fix.** `Ask::ReadBack` starts a store's refill anew. `replicas set` sends it to every store that is up, and lowers the number only once none is reading or lacks bytes.

**Test.** `fewer_replicas_keep_no_damage_that_another_could_have_mended`. The simulator has no refill.

**Limits.** Checkpoints and logs were left out, which was [a loss of its own](fewer-replicas-keep-damaged-rows.md). Damage that comes after the reading is not seen.
