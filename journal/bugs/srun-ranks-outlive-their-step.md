# Ranks outlived a killed `srun`

**Found by** a model that tested the changes to Slurm's commands and had not written them.

**How it showed.** After `timeout -s KILL 1 srun …` with two ranks, the ranks went on and wrote into the result of the script's fallback. The job was COMPLETED.

**Cause.** Each rank had been given a process group of its own, so that it gets each signal once, from `srun`. But `srun` cannot pass on SIGKILL.

**Fix.** `srun` first starts a watcher, in another group, and names each rank's group to it through a pipe. If the pipe closes before the ranks have ended, the watcher kills those groups. `PR_SET_PDEATHSIG` would not have reached the ranks' children.

**Test.** `crates/cli/tests/cluster/slurm/steps.rs`: `the_ranks_and_their_children_die_with_a_killed_srun`.

**Cost.** One `/bin/sh` for each step of several ranks.

**What remains.** The ranks die just after `srun`, not with it. A rank is missed if SIGKILL comes between its start and the write that names it.
