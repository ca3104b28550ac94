# Full disks left damage unmended

**Found by** a model that tested `e2210dd9`.

**How it showed.** A file rotted on a full store, and stayed so.

**Cause.** Each mended block counted as new room.

**Fix.** Only the pages that the file lacks count.

**Test.** The simulator's `rot_is_mended_on_full_disks`, whose disks now let a block be overwritten when they are full. It was not run without the fix: what it asserts is what the script showed to be false.
