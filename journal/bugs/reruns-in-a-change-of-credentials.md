# Tasks ran again during a change of credentials

**How it showed.** Once, on a busy machine, 22 tasks ran again. No log was kept, so the cause of that run is not known.

**What was tried**, with programs that sleep, on 32 cores with a load of about 60:

| change | tasks that ran again |
| --- | --- |
| The stores' credential, nine times, by rolling restarts | none of 2,400 |
| A worker's: stop the worker, wait for its exit, and revoke. Tasks of 3 s | none |
| The same, with tasks of 8 s, which outlast `--drain` | the 24 that it was running |
| Stop the worker, and revoke while it still drains. Tasks of 3 s | the 24 that it was running |
| `drain_worker`, wait until it has left, and revoke. Tasks of 8 s | none |

**Outcome.** Both kinds of rerun are intended, but the manual gave no steps for replacing the workers' credential. It now gives the last row's.
If the run changed the stores' credential, [a slow failover](slow-disks-rerun-tasks.md) is the likeliest cause.
