# Two fixes did not cover an unsafe recovery from before the upgrade

**How it showed.** By reading, and then by tests. After an unsafe recovery in format 8 and an upgrade, a job that a partition may have forgotten could still be retried, [which hangs](retry-after-forcing-hangs.md).
And an empty mailbox [still counted as full](forcing-leaves-mailbox-full-for-good.md).

**Cause.** Both fixes act at the moment of the recovery, and only from format 9 on.

**Fix.** A partition's first entry in a newer format tells its services so. If the partition knows of an unsafe recovery, no job so far can be retried, and the marks of full mailboxes are dropped as after a recovery.

**Test.** `a_job_of_format_8_is_retried_unless_the_cluster_has_had_an_unsafe_recovery` in the kernel's `retries.rs`, and `an_upgrade_lifts_the_mark_that_an_unsafe_recovery_of_format_8_has_left_on_a_mailbox` in its `backpressure.rs`.

**Cost.** In such a cluster, a job that was submitted between the recovery and the upgrade cannot be retried either, since nothing tells it from an older one. Other clusters notice nothing.
