# A background step ignored its warning

**Found by** a model that tested `e2210dd9`.

**How it showed.** `srun python train.py & wait` never got the SIGINT of `--signal`.

**Cause.** A shell has background commands ignore SIGINT and SIGQUIT, and the rank inherited that.

**Fix.** `srun` handles the signals that it forwards before it starts a rank, and a handler is not inherited.

**Test.** `slurm::steps::a_background_step_ignores_no_interrupt`. It fails with the binary of `e2210dd9`.
