# srun-ranks-outlive-their-step

If an `srun` of several ranks gets SIGKILL, as from `timeout -k`, its ranks run on and can overwrite later results.

**Who found it.** A model that tested the fixes of Slurm's commands, and had not written them.

**How it showed.** [Its script](../../../checks/known/slurm/srun-ranks-outlive-their-step) has the steps. The bug breaks J87, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the job is COMPLETED, and its result is: fallback stale stale

**Likely cause.** The ranks have process groups of their own, and nothing kills them when `srun` dies. It came with the fixes of `srun`.

**Not fixed.** No fix was tried.
