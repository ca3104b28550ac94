# A store did not say that a slow upload was arriving

**How it showed.** By reading, and then through a relay that passed on 16 KiB every 502 ms: `fs put --timeout 10` of a megabyte ended with "is silent", though its bytes kept coming.

**Cause.** [Another fix](stalled-frames-starve-their-credential.md) has a store break off its wait for a large frame twice a second. The time of a wait that was broken off was not counted, and progress is told by that count.
If bytes came just after each break, none was told.

**Fix.** The reader keeps the beginning of its wait until bytes come.

**Test.** `progress_is_told_though_each_wait_is_broken_off_just_before_bytes_come` in `crates/db/net`. The same upload then ended well.

**Cost.** None.
