# An exported `OMP_NUM_THREADS` lifted a Slurm job's other limits on threads

**Found by** a model that read the fixes of Slurm's commands.

**How it showed.** With `OMP_NUM_THREADS=1`, a job had no count for Rayon, Polars or Numba, which then take all of the machine's cores.

**Cause.** The runner dropped all the worker's counts, so that none [would overrule the user's](job-environment-is-wrong.md).

**Fix.** It drops only those of OpenBLAS, MKL and NumExpr, which fall back on `OMP_NUM_THREADS`.

**Test.** `slurm::steps::an_exported_count_of_threads_leaves_the_limits…`.
