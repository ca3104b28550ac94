# A Slurm job's signals reached the wrong processes

**Found by** a model that tested the release and had not written it.

**How it showed.** `--signal` killed a step's subprocesses, and missed `timeout 1h srun solver`. At the time limit, a solver was killed 0.1 s after SIGTERM, with its checkpoint half written.

**Cause.** The runner chose processes by their group and variables, and waited only for the script's shell.

**Fix.** Each `srun` registers itself, and passes signals on to its ranks. At the limit the runner waits until the groups of the script and the steps are empty.

**Test.** `crates/cli/tests/cluster/slurm`: `a_warning_reaches_each_rank…`; `slurm`: `a_scripts_program_has_time_to_save…`.
