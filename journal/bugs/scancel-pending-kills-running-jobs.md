# scancel acted on an old listing, and in a bad order

**Found by** a model that tested the release and had not written it.

**How it showed.** `scancel --state=PENDING` killed 78 elements that started while it worked. An element that cancelled its own array died before it had cancelled the rest.

**Cause.** `CancelTask` has no condition, and the caller's job was among the first.

**Fix.** Pending jobs are withdrawn, which passes over a task that has begun. The caller's own job goes last.

**Test.** `crates/cli/tests/cluster/slurm`: `cancelling_the_pending_elements…` and `an_element_that_cancels_its_array…`.

**Cost.** An element that starts during the command is not run again if its worker is lost.
