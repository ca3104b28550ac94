# One task's finalizer ran in the next

**How it showed.** `finalizer-prints-into-next-log`: an object that a task had left in a cycle printed into the log of the next task, and could have written files in its name.

**Cause.** The collector ran whenever it was due, in whichever task.

**Fix.** The interpreter collects before each task ends. To look through all objects takes milliseconds, so after a short task it freezes the survivors, and the next collection sees only the next task's own.
Frozen objects are swept between two tasks, for a twentieth of the time at most. No task is running then, and what they print is dropped.

**Test.** `python/tests/test_isolation.py`: `a_finalizer_prints_into_the_log_of_the_task_that_left_it`, and `what_one_task_keeps_and_another_drops_is_freed`.

**Cost.** About a microsecond for each short task that leaves nothing, about 25 ms for a sweep of a bare interpreter, and up to about a tenth of an interpreter's time. In a task that follows a short one, `gc.collect()` does not free the cycles of earlier tasks.
