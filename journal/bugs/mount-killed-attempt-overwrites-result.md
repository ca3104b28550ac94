# A killed attempt's output replaced its rerun's

**How it showed.** A task's machine lost the network for 12 s. The rerun wrote 100 lines, and the first attempt's 67 to 70 then replaced them.

**Cause.** A rewrite that had lost a race went over any version, however late it came.

**Fix.** [The later write wins](../mount-order.md).

**Test.** `mount::saving`: `a_late_save_yields…`, `the_later_write_wins…` and `a_killed_program_replaces…`.

**Cost.** A read of `/proc` for each save, and a date in each version that a mount saves.
