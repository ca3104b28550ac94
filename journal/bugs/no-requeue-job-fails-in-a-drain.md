# A `--no-requeue` job that ended as a drain began was NODE_FAIL

**Found by** a model that tested the fixes of Slurm's commands, and had not written them.

**How it showed.** A script exited with 0, with all its output, 0.1 s after its worker alone had got SIGTERM.

**Cause.** No exit counted in the half second after the worker's signal, because the keeper looks for handlers too seldom to rule one out. That costs other tasks a rerun, but fails one that may not run again.

**Fix.** For such a task the keeper looks ten times a second, until the end. Its exit counts if no process has handled, blocked or awaited SIGTERM since 0.25 s before the worker's signal,
and if the keeper still answers 0.25 s later, which shows that the signal was not for all processes.

**Test.** `slurm::failures::a_job_that_may_not_run_again_completes_as_a_drain_begins`. A script with `trap "exit 0" TERM` that was signalled with its worker was tried once, and was NODE_FAIL.

**Limit.** A job that has a handler, as Nextflow's do, is still NODE_FAIL if it ends in that half second, as in 0.2. Linux does not tell whether it was signalled too.
