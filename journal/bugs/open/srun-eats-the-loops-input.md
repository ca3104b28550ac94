# srun-eats-the-loops-input

In `while read x; do srun …; done < list`, an `srun` of several ranks takes the rest of the list, as Slurm's does and 0.2's did not. Give it `</dev/null`.

**Who found it.** A model that tested the fixes of Slurm's commands, and had not written them.

**How it showed.** [Its script](../../../checks/known/slurm/srun-eats-the-loops-input) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the job is COMPLETED, and ran only: 1

**Likely cause.** `srun` now reads its input ahead, to give it to all ranks.

**Not fixed.** No fix was tried.
