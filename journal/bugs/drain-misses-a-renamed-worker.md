# A drain missed a worker that had taken a new name

**How it showed.** `drain-misses-a-renamed-worker`: after the stores had stalled for 16 s, `CALL drain_worker` of the only worker succeeded, and it went on taking tasks.
In other runs the live worker was called lost, which made the check `a_drained_worker` fail now and then.

**Cause.** Nothing linked a worker's incarnations. And a session's `leaving` meant both "I leave the cluster" and "this incarnation is over", so the old name showed as `left`.
A worker that was dismissed just as it moved told nobody that it had left. And one that had moved took a new name for nothing, if its old session closed after a stall.

**Fix.** A later name is the first with a number, as in `node/17.k3f9x-2`, and the worker logs it. The drain tells every incarnation that is active, and returns only when the latest has said that it leaves for good.
An exchange says whether the worker `goes_on` in a later session. A dismissed worker that has no session left opens one, without slots, to say that it leaves.

**Test.** `sql::draining` in `cli`; and in `worker`, `a_worker_that_is_dismissed_as_its_stay_ends…`, `a_worker_that_is_reborn…`, `a_worker_that_has_said_that_it_leaves…` and `a_worker_keeps_its_name…`.

**Cost.** Format 9: `Exchange::goes_on`, and the presence `WentOn`. To drain a worker that is really lost takes 5 s or more to fail, since it may be about to come back.
