# After a lock, `tell()` and reads were wrong

**Found by** a model that tested the mount and had not written it.

**How it showed.** Two machines appended in turns under `flock`. `tell()` gave 10, 10, 20 for records that ended at 10, 20, 30. And 180 of 1,200 reads of the page before an append gave other bytes.

**Cause.** Linux does not ask for the size before an append. The mount tried to move it by storing no bytes at the end, which did nothing, and dropped that call's error. So an append filled the wrong pages.

**Fix.** Before it grants a lock, the mount calls `stat` on the taker's descriptors through `/proc`. That is the only way in which Linux also takes a smaller size.

**Test.** `mount::appending`: `an_append_under_a_lock_reports_its_real_offset` and `a_read_after_a_locked_append_gives_the_right_page`.
