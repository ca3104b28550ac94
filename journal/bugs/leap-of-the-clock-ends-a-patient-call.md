# A leap of the clock ended a call that waited for room

**Found by** the simulator, with `--seed 4 --old-disks`, on the merged fixes. No release had it.

**How it showed.** A patient client was told that something was full, long before its timeout.

**Cause.** Calls were given deadlines, by the cluster's clock. A call that expired after a refusal as full reported that refusal, on the guess that its caller's time was up. A leap of the cluster's clock expires a call early.

**Fix.** The driver reports the refusal only in the last second of the caller's own time. Before that, it makes the call again.

**Test.** That seed, which failed without the fix, and `a_call_that_a_leap_of_the_clock_ends_early_is_made_again`.
