# An unsynced hole loses live files

**Found by** a model that tested the saving of blocks under power cuts. `e2210dd9` has it too.

**How it showed.** Three holders were on ext4 without a journal. Every second of 80 files was deleted, two more were saved, and the power failed. `e2fsck` then emptied each volume that had holes, on all three holders, and 20 or 40 of the 40 kept files were lost. Small files on three stores fared alike. With a journal, and on XFS, nothing was lost.

**Cause.** Holes were punched and never synced, since they need not be durable. But they move a file's extents into a new block. A neighbouring file's sync wrote the inode that points there, while that block waited for write-back.

**Fix.** Holders sync a volume after punching, and stores a blob log's file. That narrows the window from half a minute to one sync. [Only a journal closes it](open/no-journal-loses-a-changing-file.md), so the guarantees now assume one. To refuse such a file system would stop plain use, since virtual machines come with it.

**Test.** `crates/db/store/src/disk/tests/power_cuts.rs` repairs a copy of such a disk after the holes. [Two scripts](../spikes/power-cut-after-holes.patch) need root and a block device with a volatile cache, and the test command does not run them. Without the fix each failed twice. With it the holders' passed twice, and the stores' once.

**Cost.** One sync for each volume in which a review frees blocks. It was not timed.
