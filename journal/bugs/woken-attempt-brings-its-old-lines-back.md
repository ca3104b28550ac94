# A woken attempt brought its old lines back

**Found by** a model that tested `e2210dd9`.

**How it showed.** A Slurm job's machine was frozen, and its rerun emptied the output and completed. On waking, the program printed once more, and all its unsaved rows landed after the rerun's.

**Cause.** A killed writer's draft was dated by its last write, which now came after the truncation. The same comparison let a wrong clock add a line.

**Fix.** [The mount reads the attempt's lease](../mount-reads-leases.md), so no clock decides for a lost attempt.

**Test.** `mount::tasks::an_attempt_that_outlives_its_lease_leaves_no_trace_in_its_reruns_files`. It fails with the binary of `e2210dd9`.
