# `job wait` for a cancelled job did not end while one of its partitions was down

**How it showed.** `wait-outlasts-a-cancelled-job`: `tablestack --timeout 3 job cancel` said that a partition was unavailable, and the job was `cancelled`. `job wait` with the same timeout had printed nothing after 20 s.

**Cause.** A job that is cancelled or invalid settles when all its partitions have heard. [`Jobs::wait`](../../crates/client/src/jobs.rs) asked only partition 0, whose answers count as progress. [The fix of `job cancel`](cancel-hangs-beside-a-down-partition.md) had left that as it was.

**Fix.** From when it sees that the job no longer runs, the wait asks the job's partitions too, and fails if one does not answer for a whole timeout. `job wait` and `run` then name the job's state and the partition, and exit with 3.
Python's `wait` and `shutdown` raise `Unavailable`. The Snakemake plugin follows its jobs by SQL, and is as it was. The wait for a running job still outlasts any outage of a work partition. A cancellation now simply uses this wait.

**Test.** `a_wait_outlasts_an_outage_until_its_job_is_cancelled` in the simulator, and `a_wait_for_a_cancelled_job_names_the_partition_that_cannot_hear` in `cli`.

**Cost.** While a stopped job takes over a second to settle, each wait reads from each of its partitions, once a second. A script that counted on `job wait` to sit out such an outage must repeat it on exit code 3.
