# A job stayed `done` though an unsafe recovery had lost its results

**Who found it.** A model that read the code and had not written it.

**How it showed.** By reading. Partition 0 remembered that a job was done, while a partition had gone back to before its tasks' ends.

**Cause.** The repair cancelled only jobs that had not ended.

**Fix.** From format 13 on, a done job is cancelled if a partition reports fewer done tasks after a recovery than before. The repair announces done jobs again, so that a partition which has forgotten one reports too.
A job stays done if only a partition with some of its files has gone back. Nothing tells those from files that were deleted, and `node abandon` announces that loss.

**Test.** The kernel's `a_job_stays_done_only_if_no_partition_has_lost_its_results`.
