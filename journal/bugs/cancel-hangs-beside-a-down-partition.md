# `job cancel` hung while one of the job's partitions was down

**How it showed.** With one of four partitions down, `tablestack --timeout 3 job cancel` printed nothing, and did not end. Python's `cancel` and Ctrl-C in an executor make the same call.

**Cause.** A cancellation returns when the job has settled. That wait asked only partition 0, which went on answering.

**Fix.** Meanwhile it asks the job's partitions too. If one does not answer within the timeout, it fails as a retry does: the error says that a part of the change was made, and names the partition. The job can be removed all the same.

**Test.** `a_cancellation_that_a_partition_cannot_hear_says_so_in_time` in the simulator.

**Cost.** A cancellation that takes over a second reads from each of the job's partitions, once a second. `CALL cancel_job` fails after 6 s of such an outage, where it waited for the statement's timeout.
