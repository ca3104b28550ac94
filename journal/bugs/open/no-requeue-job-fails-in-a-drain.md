# no-requeue-job-fails-in-a-drain

A `--no-requeue` job that ends well within 0.5 s after its worker is told to stop is `NODE_FAIL`.

**Who found it.** A model that tested the fixes of Slurm's commands, and had not written them.

**How it showed.** [Its script](../../../checks/known/slurm/no-requeue-job-fails-in-a-drain) has the steps. The bug breaks J19, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the script exited with 0 and wrote 'whole', and the job is NODE_FAIL

**Likely cause.** An exit so near the worker's signal is not believed, and such a job may not run again. It came with the sandbox's fixes.

**Not fixed.** No fix was tried.
