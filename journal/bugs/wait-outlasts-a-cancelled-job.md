# `job wait` for a cancelled job does not end while one of its partitions is down

**Still open**, as the known issue `wait-outlasts-a-cancelled-job`. No fix has been tried.

**How it showed.** In its script, `tablestack --timeout 3 job cancel` says that a partition is unavailable, and the job is `cancelled`. `job wait` with the same timeout has printed nothing after 20 s.

**Cause.** A job settles when all its partitions have heard. [`Jobs::wait`](../../crates/client/src/jobs.rs) asks only partition 0, whose answers count as progress. [The fix of `job cancel`](cancel-hangs-beside-a-down-partition.md) left that as it was.

**The fix to try.** Once the job is no longer running, race the wait with `await_outage`, as `cancel_and_wait` does, and exit with 3. A running job's wait should still outlast an outage.
Python and the Snakemake plugin must be looked at first, for what they do with that error.
