# bad-job-waits-for-a-busy-worker

A Slurm job with a bad `-o` or `#!` stays pending for as long as another worker is busy, instead of failing.

**Who found it.** A model that tested the fixes of Slurm's commands, and had not written them.

**How it showed.** [Its script](../../../checks/known/slurm/bad-job-waits-for-a-busy-worker) has the steps. The bug breaks J87, J16 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after 60 s it is PENDING|Resources, with a worker idle

**Likely cause.** Every failure to start now counts as possibly the worker's, and so waits for a second opinion. It came with the fix for broken workers.

**Not fixed.** No fix was tried.
