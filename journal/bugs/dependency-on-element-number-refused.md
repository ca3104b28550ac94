# Sound dependencies were refused

**Found by** a model that tested the release and had not written it.

**How it showed.** `afterok` on an element's own number, `aftercorr` on a plain job, and any dependency after an earlier queue had been removed gave "your queue has no job".

**Cause.** A dependency had to be a task's id. And `sbatch` began the first generation again while the second ran.

**Fix.** `sbatch` looks such numbers up in a listing, and prefers a queue that runs.

**Test.** `crates/cli/tests/cluster/slurm`: `an_arrays_number_is_no_elements…` and `a_queue_that_runs_is_kept…`.
