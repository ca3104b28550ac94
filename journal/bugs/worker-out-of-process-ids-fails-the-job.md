# Worker out of process ids fails the job

**Found by** a model that tested `e2210dd9`.

**How it showed.** A neighbour nearly uses up the process ids of one worker's user. Pipelines there end at once with "Cannot fork", so that worker draws task after task, and each fails for good: 23 to 243 of 400 sound tasks, in 4 of 4 runs. It is set aside only when it happens to be unable to start the shell itself. With `retries` 1 the job passes.

**Cause,** as read at that commit. `worker/src/kinds/symptoms.rs:8` knows no such symptom, so the task is blamed. `os/scheduler/src/health.rs:68` convicts a worker only when another finishes its task, which never happens with `retries` 0. Have the keeper try a `fork` after a failure, and get second opinions for a worker that fails many tasks in a row.

**Fix.** The [examination](failing-scratch-fails-its-tasks.md) after a failure takes eight process ids. The shells' words for a failed `fork` count as a symptom too, since programs may run as another user.

**Test.** The examination's test, and `a_failed_fork_may_be_the_machines_fault` in `crates/worker/src/kinds/symptoms.rs`.

**Cost.** A program that uses up the ids itself is tried on other nodes before it fails.
