# The simulator took its own rounding for a spinning cluster

**How it showed.** Seed 3016804: "the cluster spins, and time stands still".

**Cause.** The simulator was wrong. A replica thread let calls gather for another 904 ns, and the simulator cut that wait down to no microseconds. It polled at the same instant for ever, which a real clock does not allow.

**Fix.** It rounds the wait up from nanoseconds. A thread that asks to be polled at once still is, so a true spin is still caught.

**Test.** That seed, which now passes.

**Cost.** None.
