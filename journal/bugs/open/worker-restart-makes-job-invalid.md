# worker-restart-makes-job-invalid

If the only worker with some resource is restarting when `run` comes to the first task that needs it, the job ends as `invalid`. Submit it again with `--reuse`.

**Who found it.** A model that tested the scheduler.

**How it showed.** [Its script](../../../checks/known/tasks/worker-restart-makes-job-invalid) has the steps. The bug breaks N2, J33, J4 of [the promises](../../../checks/PROMISES.md). One run ended with:

    run exits with 2; the job: {"state":"invalid","tasks":19995,"done":19995}

**Likely cause.** The submitter asks for the workers' resources only when it meets the name, waits 2 s, and then ends the job.

**Not fixed.** No fix was tried.
