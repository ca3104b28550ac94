# An upload over a thin link was given up although it moved

**How it showed.** In the histories' `slow`, seed 46006, `fs put` of 24 MiB over 8 Mbit/s failed with "is slow or silent". Alone, it failed in three of three tries, after 56 to 100 s.

**Cause.** A writer sends each block to three holders, whose connections share the link unevenly. One that stands still after a loss is passed over, and the block is tried again.
That second try waits behind the other blocks for longer than the timeout. Only the first try's time was left out of the timeout, so the block's second mishap ended the upload.
The driver's own tests shared their thin link evenly, and never tried a block twice.

**Not fixed.** In one try at a fix, the timeout leaves out the time for which a later try moved. And where the other holders took over 3 s, a holder may stand still for as long as they took.

**Left.** A harsher test of the driver failed with each of six versions of that change, and is not in the tree. In it a block takes 4 s, the timeout is 15 s, and connection N stands still for 4 s after every 100 N packets.
Blocks are then sent again and again, which crowds the link further. A writer whose own link is thin should perhaps pass over no holder.
