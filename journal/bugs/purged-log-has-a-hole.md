# A purge of an empty log made the next append panic

**How it showed.** It was suspected from reading, and a unit test showed it: the engine panicked with "has a hole".

**Cause.** A purge forgets that copied entries were deleted, so a start brings them back. The next batch had its new entries before its deletion of
old ones.

**Fix.** The deletion comes first.

**Test.** `old_copies_that_a_start_brings_back_leave_no_hole` in `crates/db/store`.

**Cost.** None.
