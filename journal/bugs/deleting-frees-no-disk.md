# Deleted files kept their disk if a small one survived beside them

**How it showed.** `deleting-frees-no-disk`: 1,000 tasks each wrote 60 kB and 100 bytes. With the large files deleted, 97 KiB were left, and all 57 MiB of the blob log stayed for good.

**Cause.** References were counted for a call's whole blob, and no hole under 32 KiB was made.

**Fix.** [Each value has its own row](damaged-file-takes-its-neighbours.md), and every whole disk block that holds no live byte is given back.

**Test.** `lost_bytes::deleted_files_give_their_disk_back_though_small_ones_lie_between_them`.

**Cost.** More holes, so the file system keeps more extents for a segment. Live values never move, so each can still hold two disk blocks.
