# Draining a lost worker succeeded

**How it showed.** `drained-worker-takes-tasks`: `CALL drain_worker` on a stalled worker succeeded, and the worker then took tasks under a new name.

**Cause.** Every state but `active` counted as drained.

**Fix.** It fails for a worker that is `lost`, and says so. [A later fix](drain-misses-a-renamed-worker.md) follows the worker to its new name.

**Test.** `sql::instants::a_lost_worker_is_not_reported_as_drained`.

**Cost.** None.
