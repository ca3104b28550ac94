# A backup left out blocks, and exited with 0

**Found by** a model that tested the operator's tools and had not written it.

**How it showed.** During a drain over slow links, a backup took blocks for lost that had only moved. After a restore 1 to 3 of 4 files could not be read.

**Cause.** Old denials were held against a later list of holders. A backup with lost pieces only warned, and pruned the earlier one. Two backups could share a folder that cannot be locked.

**Fix.** A block is lost only if both lookups name the same holders. A backup that lacks anything exits with 1, and keeps the earlier one. Where a folder cannot be locked, a file in it is.

**Test.** The first, third and fourth tests of `whole_backups`. `bytes_that_the_cluster_has_lost_are_reported...` now demands exit code 1.
