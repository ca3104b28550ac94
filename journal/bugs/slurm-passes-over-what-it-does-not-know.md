# Slurm's commands passed over users' numbers and #PBS lines

**Found by** a model that tested the release and had not written it.

**How it showed.** `squeue -u 1000` matched nothing, `#PBS -t 1-4` ran one job, and `scontrol show job` had no `Command=`, by which scripts find their own path.

**Cause.** None of the three had been thought of.

**Fix.** A user's number is looked up. A script whose only directives are `#PBS` or `#BSUB` is refused. The record has the script's path.

**Test.** `crates/cli/tests/cluster/slurm`: `a_job_is_found_by_its_users_number…`; `slurm`: `directives_end_at_the_first_command`.
