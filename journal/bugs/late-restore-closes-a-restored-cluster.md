# A late restore closed partitions of a restored cluster

**How it showed.** A check paused one restore while it read its backup, and let a second one finish. The first then closed the restored cluster's empty
partitions, which refused all clients from then on.

**Cause.** A partition checked that it was empty as it closed. Only the plan checked that the cluster was new, and the real plan comes after the closing.

**Fix.** A partition [checks both](../../crates/db/engine/src/database/backup.rs) in the call that closes it.

**Test.** `a_restore_that_was_overtaken_closes_no_partition_of_the_restored_cluster`.
