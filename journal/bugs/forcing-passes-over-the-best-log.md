# With five replicas, an unsafe recovery lost what a survivor had

**How it showed.** In four of 600 seeds of the simulator, when `--unsafe-recovery` was first run with `--absences`. Of five stores, D and E had been cut off and [excused](one-store-missing.md), and then A and B were lost and abandoned.
C had every write. But D and E elected each other, and C set its replica aside: all that was saved since the cut was gone. The same happened without an excuse, if C had restarted.

**Cause.** Only a replica that has restarted asks all the others for their logs. The rest hold an ordinary election, and a majority of those that are left need not include the one that has a write.

**Fix.** Every replica that takes an unsafe recovery's map recovers as if it had just started. It then votes for no log that is older than the best.

**Test.** `an_unsafe_recovery_goes_on_from_the_best_log_though_most_that_are_left_lack_it` in `crates/testing/replication`, and the simulator's `--unsafe-recovery --absences`.

**Cost.** A recovered partition waits for all its remaining stores, where a majority did. `node abandon` has just heard from each. If one dies in between, it must be started or abandoned too.
