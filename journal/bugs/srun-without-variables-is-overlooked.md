# A job was `COMPLETED` though a step under `env -i` could not start

**Found by** a model that tested format 14.

**How it showed.** `env -i srun program & wait` started nothing, and its job did not fail.

**Cause.** `srun` found the job's register of steps by a variable.

**Fix.** Without it, `srun` looks in its ancestors' variables, as far as its task goes.

**Test.** `slurm::steps::a_step_that_has_lost_its_variables_fails_its_job`. It fails with the binary of `e2210dd9`.
