# One job's function could tamper with another's results

**How it showed.** `security/submitter-runs-code-as-admin.py`: a submitter's function altered a warm interpreter. After she was revoked, the admin's
`pow(2, 10)` ran her code in the admin's process.

**Cause.** All jobs shared the interpreters, and results are pickles.

**Fix.** An interpreter serves one job. That also keeps one job's environment, folder and modules from the next, as with two process pools. [The
threats](../../docs/security.md#threats) now name pickles.

**Test.** `python/tests/test_isolation.py`: `jobs_share_no_interpreter_and_few_stay_idle`.

**Cost.** Each job starts its own interpreters, and imports anew. A worker keeps up to twice `--interpreters` idle, and at least 8; if more jobs than
that take turns on it, it keeps starting new ones.
The first call of a job took 0.12 s, where it had taken 0.01 s. Fourteen maps at once, on two interpreters, took 76 s for what had taken 0.15 s, so a
job's waiting tasks now [pass their turn](../../crates/worker/src/relay.rs) to one another for up to a second. Those maps then took 3.6 s, on a busy machine.

A submitter could still add a task to somebody's open job, until [jobs got owners](submitter-adds-to-anothers-job.md).
