# The test of a planted bug passed by luck

**How it showed.** `what_an_unsafe_recovery_has_undone_must_be_set_aside` failed at `ed1efec1`: none of its 100 seeds caught `KeepUndoneLog`. Several changes had moved the simulator's draws.

**Cause.** Few seeds show that bug. At least 15 of the first 480 did, the lowest of them seed 117, and none of those 15 fails without the bug. The rate before those changes was not measured.

**What failed.** Two guesses at a scenario that forces it caught nothing: three replicas that apply 512 bytes at a time, in 100 seeds; and three replicas with a checkpoint each second, in 48.

**Change.** The test searches up to 500 seeds, and now also demands that the seed passes without the bug.

**Left.** No scenario forces it, so the sweep of 8 seeds of `--undone` would probably miss such a bug. `a_folder_from_before_an_unsafe_recovery_brings_back_nothing_that_was_undone` scripts the case in the tests of replication.
