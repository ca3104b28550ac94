# `--from` sealed a job though a producer in its loop had failed

**How it showed.** `run --from 'for f in missing good; do cat $f; done'` exited with 0.

**Cause.** A list or a loop has the status of its last command.

**Fix.** Bash gets `errexit` and `inherit_errexit` besides `pipefail`. It has no such option for `<(...)`.

**Test.** `submitting::a_job_from_a_command_is_whole_only_if_the_command_succeeds`.
