# `sacct` called a failed step `COMPLETED`

**Found by** a model that tested `e2210dd9`.

**How it showed.** `sacct -j JOB.1` gave the job's state for a step that had failed, or had never been.

**Cause.** It dropped the step from the id.

**Fix.** Only `.batch` and `.extern` stand for the job. Any other step is an error, since steps are not recorded.

**Test.** `slurm::steps::sacct_gives_no_step_the_state_of_its_job`. It fails with the binary of `e2210dd9`.
