# A failed task's thread acted in the next task

**How it showed.** `clients/python-failed-task-has-effects.py`: a function left a thread and raised. The thread's file and message took effect, as
those of another job's task.

**Cause.** `current_task()` gives whatever runs now, and the interpreter went on with the thread in it.

**Fix.** An interpreter says at a task's end whether a Python thread or an alarm is left. If so, the worker ends it before it reports the outcome. To
bind each thread to the task that started it would have broken pools that several tasks use, and left the thread's output in the next task's log.

**Test.** `python/tests/test_isolation.py`: `a_thread_that_a_task_leaves_ends_with_it`, `an_alarm_that_a_task_leaves`,
`threads_of_a_task_have_its_effects`.

**Cost.** A function that leaves a thread, as `tqdm` does, costs a new interpreter with its imports. The line to the interpreter has version 2, so the
package and the worker must be upgraded together.
