# `--from` overlooked a failure in `<(...)` or a background job

**Who found it.** A model that read the manual's caveats. The model that fixed it found the background jobs.

**How it showed.** A producer died inside `<(...)`, and a part of a job was sealed as whole.

**Cause.** Bash drops that status, and a bare `wait` drops those of background jobs.

**Fix.** The `ERR` trap covers `<(...)`. A simple background command runs no trap, so each `$!` is noted and waited for. Asking `jobs -p` was tried first, and missed the jobs that had already ended.

**Test.** `submitting::a_job_from_a_command_is_whole_only_if_the_command_succeeds`.

**Cost.** Bash remembers only so many statuses. A loop with 1,000 process substitutions in the main shell passed, and one with 5,000 gets an error though nothing failed.

The traps were later [replaced](from-overlooks-what-traps-cannot-see.md).
