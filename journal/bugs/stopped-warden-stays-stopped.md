# A warden that was stopped or killed stayed so

**How it showed.** Found by reading. After one signal to `task-warden`, no later program of that worker had a warden: one whose keeper was killed while the worker was paused ran on beside its next attempt.

**Cause.** Nothing woke a stopped warden. A dead one was replaced only when a keeper was started, and a busy worker uses its keepers again.

**Fix.** The worker wakes or replaces its warden every 5 s.

**Test.** `cli`: `a_warden_that_was_stopped_or_killed_comes_back`.

**Cost.** Two system calls in 5 s. A program of the worker's own user can still stop its keeper, the warden and the worker all at once. [Only `--run-as` prevents that](program-holds-its-keeper-stopped.md).
