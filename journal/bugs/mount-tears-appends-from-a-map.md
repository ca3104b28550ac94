# Appends were torn, or landed in the wrong place

**How it showed.** 21 to 42 of 1,800 appends from a fresh map were torn. A write with `RWF_NOAPPEND` landed at the end (`mount-appends-a-noappend-write.py`).

**Cause.** Linux also cuts a write where the caller's buffer is not paged in. And the mount ignored the offset of a write with `O_APPEND`.

**Fix.** An append is unfinished until its thread's count of writes in `/proc` has risen. A write goes to its offset if that is not the end. That [garbled logs](mount-garbles-an-emptied-log.md), and was replaced.

**Test.** `mount::saving`: `appends_from_a_fresh_map_stay_whole` and `a_write_that_opts_out…`.

**Cost.** A read of `/proc` for each append.
