# A dead worker's task waited 27 s under a leader that stuttered

**How it showed.** The script `slow-reassignment`. A worker was killed while its partition's leader was paused for 0.5 s in every 0.55. Its task ran again after 27 s, where 10 are promised.

**Cause.** Leases are counted in ticks, and those that were lost in a pause were never made up.

**Fix.** [Pauses of up to 1.2 s count in full](../stuttering-leaders.md), and a leader that stutters hands over.

**Test.** [`a_lease_ends_on_time_while_all_stores_stutter()`](../../crates/testing/replication/tests/scenarios/leases.rs), and the simulator's `--stutter`.

**Cost.** Leadership moves more often on a machine that stutters. Its own share was not measured. All the fixes of its commit [cost a task 5% more processor time in the stores](../cost-of-hardening.md), and changed the format.
