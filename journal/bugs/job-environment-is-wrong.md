# A Slurm job had the wrong threads, host and stack

**Found by** a model that tested the release and had not written it.

**How it showed.** An exported `OMP_NUM_THREADS` was overruled by the worker's `OPENBLAS_NUM_THREADS`. A job of 6 CPUs that a job of 1 had submitted got one thread, and lost its user's `SLURM` variables. `HOSTNAME` named the login node, and `ulimit -s` did not travel.

**Cause.** The worker's defaults were not told from the user's own values.

**Fix.** The runner lists the defaults, and `sbatch` exports neither those nor the names that describe a job. The runner sets `HOSTNAME` and the stack's limit.

**Test.** `crates/cli/tests/cluster/slurm`: `a_job_has_its_submitters_threads…`.
