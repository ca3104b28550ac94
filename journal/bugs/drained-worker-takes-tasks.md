# Draining a lost worker succeeded

**How it showed.** `drained-worker-takes-tasks`: `CALL drain_worker` on a stalled worker succeeded, and the worker then took tasks under a new name.

**Cause.** Every state but `active` counted as drained.

**Fix.** It fails for a worker that is `lost`, and says that it will have a new name.

**Test.** `sql::instants::a_lost_worker_is_not_reported_as_drained`.

**Cost.** None.

**Open.** A worker that has had no answer for 14.7 s takes a new name, and logs nothing unless it had tasks to stop. One that is moving between partitions does so after 4.7 s:
by reading, `Ledger::closed` takes a session that has merely drained for one that has expired, if it was on hold. The old name stays `active` for 5 s, in which its drain succeeds and the worker goes on. Then it is `lost`.
`drain-misses-a-renamed-worker` shows the first case.
