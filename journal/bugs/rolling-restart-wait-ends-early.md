# The wait of a rolling restart ended on the old process

**How it showed.** `rolling-restart-wait-ends-early`: `until tablestack status` passed while the old process was still stopping, so the next store
went down too.

**Cause.** A store that was stopping showed as sound. And a new process waited 3 s for its folder, which the old one may hold for 3.15 s.

**Fix.** A store says in its status that it is stopping, and `status` does not count it. A new process waits 5 s.

**Test.** `status_does_not_count_a_store_that_is_stopping` in `nodes.rs`.

**Cost.** Protocol: a field in a store's status.
