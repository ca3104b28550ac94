# A program ran on beside its next attempt

**How it showed.** The script `task-in-two-places`. A worker was cut off for 4 s, and then paused. Its program ran for 3 s beside the next attempt.

**Cause.** The keeper counted from its worker's last beat, and not from the last renewal of the lease.

**Fix.** [The worker sets a timer that the keeper shares](../watchdogs.md), to 4.7 s after it sent the last exchange that was answered.

**Test.** [`a_program_has_ended_before_its_next_attempt_when_its_worker_is_cut_off_and_then_paused()`](../../crates/cli/tests/cluster/programs/leases.rs).

**Cost.** One system call for each renewal.
