# Options of sbatch meant something else than under Slurm

**Found by** a model that tested the release and had not written it.

**How it showed.** `--ntasks=8 --ntasks-per-node=4` ran 4 ranks, and `--ntasks=2` also 4. `--gres=gpu:a:1,gpu:b:1` got one GPU, and `scratch:2K` one unit. Several `SLURM_` variables were missing, and `srun` did not look in the present folder.

**Cause.** The one option was an alias of the other, and a list's last entry won.

**Fix.** `--ntasks-per-node` is a limit, and what needs two machines is refused. A list's counts are added, with their suffixes.

**Test.** `crates/cli/tests/cluster/slurm`: `tasks_per_node_is_a_limit`, `a_job_has_its_submitters_threads…` and `a_program_in_the_present_folder_is_found`.
