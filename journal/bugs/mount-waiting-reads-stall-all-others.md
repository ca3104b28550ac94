# Waiting reads stalled all others

**How it showed.** With twenty readers waiting on a paused store, a healthy file took 28 s.

**Cause.** FUSE's `max_background` was 16.

**Fix.** The mount asks for the most that Linux allows.

**Test.** `mount::saving::reads_that_wait_for_the_cluster_hold_up_no_others`.

**Cost.** None measured.
