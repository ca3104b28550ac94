# Nextflow could not retry a job with more memory

**Found by** a model that tested the release and had not written it.

**How it showed.** A job that passed its memory lost Nextflow's wrapper too, so no status 137 was recorded, and the pipeline failed.

**Cause.** The keeper killed all of a program's processes together. Slurm kills the largest.

**Fix.** For a Slurm job the keeper kills the largest process, and the rest after 5 s. In a cgroup the kernel chooses, which was not tried.

**Test.** `crates/cli/tests/cluster/slurm`: `a_script_outlives_its_program_that_passes_the_memory`.
