# A test of Snakemake could miss its alignments

**Found by** a full run of the tests on a busy machine.

**How it showed.** `test_the_alignments_equal_the_serial_runs_though_a_worker_and_a_store_are_killed` waited 300 s for a running
alignment. Snakemake's log showed that the whole workflow had ended, rightly, after 10 s.

**Cause.** The test was wrong. It polled `leases` for tasks that last about a second, and one slow query missed them all. Even when it saw
one, that task could end before the kill.

**Fix.** Each alignment now waits, after writing its output, until the test has killed the worker and the store. So the kill always meets an
alignment that has not ended. The assertions are the same.
