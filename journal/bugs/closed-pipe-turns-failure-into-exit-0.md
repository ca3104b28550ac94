# A closed pipe turned a failure into exit code 0

**How it showed.** `clients/closed-pipe-turns-failure-into-exit-0`: with nobody reading, `run` and `job wait` of a failed job, and `status` without a
majority, exited with 0.

**Cause.** A broken pipe ended the process with 0, whatever it had been about to say.

**Fix.** It exits with 141, as quietly, like a program that `SIGPIPE` kills. Every command also flushes its output before it exits with 0.

**Test.** `crates/cli/tests/cluster/output.rs`: `a_reader_that_has_left_makes_no_success`.

**Cost.** Under `set -o pipefail`, `tablestack fs ls / | head` now fails, as it does with `ls`.
