# A retry after an unsafe recovery hung for ever

**How it showed.** In the recorded histories: a job had failed, a work partition then forgot its share in an unsafe recovery, and `job retry` was accepted. The job stayed `running` with "48 of 48 done" of its 60. After `job cancel`, `job wait` never returned.

**Cause.** An unsafe recovery cancels only the jobs that have not settled, so this one could be begun again with tasks missing. And partition 0 counts only reports of a job's current round, which a partition that has forgotten a retry never sends.

**Fix.** No job from before an unsafe recovery can be retried: the refusal says to remove it and submit it again. A job that an unsafe recovery cancels has its round announced again.

**Test.** `a_job_that_a_partition_may_have_forgotten_is_not_retried_or_else_is_cancelled_and_settles` in `retries.rs`, among the kernel's scenarios.

**Cost.** A failed job that has lost nothing cannot be retried either, since nobody can tell. Format 9 has one more variable and one more refusal.
