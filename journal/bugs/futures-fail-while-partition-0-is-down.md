# Futures failed while only partition 0 was down

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Partition 0 was down for over 30 s. A waiting future got `Unavailable` for good, though its task was done meanwhile, and `shutdown` left its job open.

**Cause.** The first of the follower's reads to time out ended all the others.

**Fix.** Each read of the follower, and `close`, asks again for as long as one of the job's partitions answers (`Jobs::outlasting`).

**Test.** `test_interruptions.py::test_futures_outlast_the_outage_of_some_partitions`. It fails with the package and the binary from before the fix.

**Cost.** A future whose own partition is down waits for it, as `job wait` does.
