# takeover-fails-an-unrelated-job

Once a failed job with a temporary output has been resumed by `--reuse`, any other `--reuse` job that was submitted between the two fails on later jobs' outputs that it is not `--given`, even after `job retry`. Submit it again.

**Who found it.** A model that tested [the fix](../deletion-hides-a-replacement.md) that caused it.

**How it showed.** [Its script](../../../checks/known/tasks/takeover-fails-an-unrelated-job.py) has the steps. At first the job failed even on what it was `--given`.

**Cause.** A file knows only the first job that had it, so every job that reuses between that one and the taker counts as a loser.

**Not fixed,** but for the paths that a job is given, which it may now see. `test_a_takeover_spares_what_an_unrelated_job_is_given` shows that. The rest needs a record of the jobs that really had the output, or of the lost paths in `sys.takeovers`. Neither was tried.
