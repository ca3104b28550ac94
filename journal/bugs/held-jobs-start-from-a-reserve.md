# Held jobs started from a worker's reserve

**Found by** a model that tested `e2210dd9`.

**How it showed.** After `scontrol hold` had returned, up to 64 elements that were `PENDING` still started.

**Cause.** A hold left reserved tasks with their worker.

**Fix.** From format 15 a hold recalls the lease, as a withdrawal does. `scontrol hold` returns once none of its jobs is reserved.

**Test.** `slurm::arrays::no_pending_element_starts_once_a_hold_has_returned`. It is a load, since nothing keeps a task in a reserve. It fails with the binary of `e2210dd9`.
