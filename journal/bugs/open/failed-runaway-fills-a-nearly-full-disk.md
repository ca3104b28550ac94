# failed-runaway-fills-a-nearly-full-disk

On a store with only about 50 MiB above its `--disk-reserve`, a job that spawns without end still fills the disk, and new work is refused. Cancel and remove that job.

**Who found it.** A model that tested the rule for runaways, with 56 MiB. [The fix for 106 and 176 MiB](../runaway-on-a-small-disk-stops-all-jobs.md) leaves it, and `ae769f58` has it too.

**How it showed.** [Its script](../../../checks/known/operations/failed-runaway-fills-a-nearly-full-disk.py) has the steps. The bug breaks J23 of [the promises](../../../checks/PROMISES.md).

**Cause,** from reading. The room that is left is told in steps of 16 MiB, and a runaway adds about 50 MiB a second. Its failed tasks stay for a retry, and a shortage ends only 32 MiB above the default reserve.

**Not fixed.** No fix was tried. To fail the job sooner would also fail sound jobs that fit, and would only move the bound.
