# Hung disk fails writes of one copy

**Found by** a model that tested `e2210dd9`.

**How it showed.** With `--large-files 1` and three holders, one holder's disk hangs. Each `fs put` that is given that holder waits 30 s and fails, beside two sound holders: 11 of 24 puts. One ordinary fault. 3 of 3.

**Cause,** as read at that commit. `db/driver/src/put.rs:160` gives up on a holder only once another has answered, and `:149` then makes the failure final. Try another volume when a sole holder stands still.

**Fix.** A writer shuns a volume's sole holder that has stood still for 3 s, unless the owner has already had no other to give.

**Test.** `a_write_of_one_copy_leaves_a_holder_that_stands_still` in `crates/db/driver/src/tests/holders.rs`.

**Cost.** None.
