# After three deaths of their worker, sound tasks ran one at a time

**How it showed.** `suspects-run-one-at-a-time`: 20 s after the third kill of a worker, 1 of its 16 tasks ran, beside 15 idle slots. The others were leased and given back every second, which raised `attempts`, and SQL said that they waited for `slots`.

**Cause.** All tasks of a worker that dies three times are poison tasks, and a process ran one of those at a time, for as long as it took.

**Fix.** Poison tasks run side by side until one more death would fail them. Only then is each kept apart, and only for its *probation*: 5 s, and four times the longest attempt that it has lost.
A death after that may be a neighbour's doing. It sets the count back to three, and lengthens the next probation, so a task that kills its workers still fails in the end.
A task that must wait is returned, which is no attempt, and waits for `its probation`. It might be on its way to a worker just when another task kills that. So a task says that it begins, and a death before that counts as a tenth.

**Test.** `sim`: `sound_tasks_all_run_again_however_often_their_worker_dies`, `a_task_that_kills_its_workers_fails_and_takes_no_other_with_it`. `kernel`: `a_last_death_before_the_task_has_begun_counts_like_an_outage`.

**Cost.** A task that kills its workers interrupts its neighbours five times, where it did so three times. One that kills at ever later moments takes more than six workers. A last probation begins a round trip later.
Assignments and the histories of tasks have a new field in format 9.

**What is left.** `fifth-death-delays-tasks`: after five deaths, the tasks still do not all start within 10 s. With one process, no rule can do that and also spare the sound ones. If all run together again,
the sixth death says no more than the first about which of them is the cause, so either all fail or the culprit never does.
Nor does it help to start them a moment apart: a task that kills its worker after a minute still has all the others beside it.
That was tried, with each kept apart for 100 ms. In `a_task_that_kills_its_workers_fails_and_takes_no_other_with_it`, a task with a fuse of one second then took three of the eight sound ones with it.

## The rules in detail

A task fails when six workers have died under it, whatever its `retries`. A worker that is lost together with its partition's leader, as in a power cut, counts as a tenth.
A worker that is lost after the task has ended, while the commit waits for names, does not count. Each worker process has one task on probation at a time.
