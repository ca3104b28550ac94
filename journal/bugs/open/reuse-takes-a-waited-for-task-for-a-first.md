# reuse-takes-a-waited-for-task-for-a-first

Under `reuse=True`, a task that Python submits after a `result()`, without `after`, can read the old file of a writer that has been dropped or edited. Order tasks by `after`, or by futures as arguments.

**Who found it.** A model that tested `--reuse`.

**How it showed.** [Its script](../../../checks/known/tasks/reuse-takes-a-waited-for-task-for-a-first.py) has the steps. The bug breaks J36 and J86 of [the promises](../../../checks/PROMISES.md). One run ended with:

    without the writer of /a, its reader is done, with b'old\n'

**Cause.** The cluster does not know of the wait. The task waits for nothing, so `Reader::is_remnant` takes it for the first task of a chained job.

**Not fixed.** A task could count as first only if no task of its job was done when it was submitted. A chain that is submitted slowly would then need `--given` or not by timing.
