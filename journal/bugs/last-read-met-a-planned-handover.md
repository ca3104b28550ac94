# The last read of a random story met a planned change of leader

**How it showed.** Seed 119 of `mayhem.rs` in `crates/testing/replication` failed with `NotLeader`, 15 s after all faults had ended.

**Cause.** The test was wrong. A store that had stuttered got its leadership back, as it should, and that took 15 ms. The test's last read fell into those, and its client tries nothing twice. No leader changed in the 100 s that followed.

**Fix.** That one read is made once more, and only if the leadership has gone to the preferred replica. What it must show is the same.

**Cost.** None.
