# A test's sound workers had not come yet

**How it showed.** `programs::broken::retries_go_elsewhere_and_a_worker_whose_failures_look_ordinary_is_set_aside_too` failed once in CI,
soon after it began. The part of its output that was kept has no assertion. It passed 40 runs alone, and 120 on four cores.

**Cause.** `up` returns when the stores serve. Its workers were started before the first elections, and may then be in a pause of up to a quarter of a
second between tries. The test's broken worker starts later, and gets in at once. We ran the test's steps as a script 150 times, and noted who had
come when the job began: all three sound workers in 78 runs, and none in 11. The job failed in one of those 11, and in no other run.
A retry [runs anywhere if there is no other worker](../../docs/jobs.md#when-a-worker-is-broken), so it met the broken one again. The system did as it says, and the test
had not waited for its own premise.

Reading for other ways to the same failure found [a bug in the system](slow-partition-passes-for-a-denial.md). We cannot tell which of the two CI met.

**Fix.** The tests in `programs/broken.rs` wait until the sound workers have come before they start the broken one. Their jobs, limits and assertions are as they were.

**Test.** The same.

**Cost.** None.
