# `--idle-exit` dropped tasks that were held

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** All stores stalled for 9 s. A worker with `--idle-exit 3` and four long `sim` tasks said that it had had no task, and exited.

**Cause.** A task that is held still is reported as stopped, and that counted as idleness.

**Fix.** For idleness, a task lasts until it is dropped.

**Test.** `programs::turns::a_worker_whose_tasks_are_held_is_not_idle`, which fails with the binary from before the fix.
