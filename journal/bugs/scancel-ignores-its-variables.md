# `scancel` ignored the variables that narrow it

**Found by** a model that tested `e2210dd9`.

**How it showed.** With `SCANCEL_STATE=PENDING`, `scancel --me` also cancelled running jobs.

**Cause.** Only options were read.

**Fix.** `SCANCEL_STATE`, `SCANCEL_NAME`, `SCANCEL_PARTITION`, `SCANCEL_ACCOUNT` and `SQUEUE_STATES` stand for their options, as under Slurm.

**Test.** `slurm::arrays::variables_narrow_what_is_cancelled_and_listed`. It fails with the binary of `e2210dd9`.
