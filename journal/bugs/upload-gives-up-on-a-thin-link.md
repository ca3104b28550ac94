# An upload over a thin link was given up although it moved

**How it showed.** In the histories' `slow`, seed 46006, `fs put` of 24 MiB over 8 Mbit/s failed with "is slow or silent". Alone, it failed in three of three tries, after 56 to 100 s.

**Cause.** A writer sends each block to three holders, whose connections share the link unevenly. One that stands still after a loss is passed over, and the block is tried again.
That second try waits behind the other blocks for longer than the timeout. Only the first try's time was left out of the timeout, so the block's second mishap ended the upload.
The driver's own tests shared their thin link evenly, and never tried a block twice.

**Fix.** The timeout leaves out the time for which a later try moved. Where the other holders took over 3 s, a holder may stand still for as long as they took.
With that alone, the same upload ended in three tries of three, after 80 to 81 s. The link allows 75.

A harsher test of the driver still failed, with eight versions of that change. In it a block takes 4 s, the timeout is 15 s, and connection N stands still for 4 s after every 100 N packets.
We guessed that a writer on a thin link should pass over no holder, and were wrong. A pause of over 5 s made the driver replace the connection, and every request in its line was sent again.
Now a request whose line has moved for long may stand still for as long, up to the timeout.

**Test.** `an_upload_ends_though_its_connections_take_turns_at_standing_still`.
