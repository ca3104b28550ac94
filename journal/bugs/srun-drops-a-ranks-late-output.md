# `srun` dropped what a rank's child printed late

**Found by** a model that tested Slurm's commands, and had not written them.

**How it showed.** Four ranks ran `… | tee >(sort -r | md5sum) > part`, under `srun … | cat > sums`. The job was COMPLETED, with none of the four sums.

**Cause.** Since `srun` merges the ranks' lines, they write into its pipes. It closed those when the ranks had ended, so as not to wait for a daemon.

**Fix.** A pipe that still has a writer goes to a `cat` that outlives `srun`. So late output arrives as it does with one rank.

**Test.** `slurm::steps::what_a_ranks_child_prints_after_the_step_is_passed_on`.

**Cost.** As with one rank, a daemon that keeps its output open holds up whoever reads the step's output to its end.
