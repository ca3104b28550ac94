# A function was done though its child, started afresh, had been refused the task

**How it showed.** `clients/python-forked-effects-lost-or-doubled.py`, with the start method `spawn` or `forkserver`, which is the default from Python 3.14: `current_task()` raised in the child alone. A function that only joined it was done without the child's files.

**Cause.** [A refused child tells its parent](python-forked-effects-lost-or-doubled.md) through memory that only a fork shares.

**Fix.** A child of `multiprocessing` that has no task, but descends from an interpreter, leaves a file in that interpreter's folder. The function's task then fails.

**Test.** `python/tests/test_isolation.py`: `a_child_that_starts_afresh_and_asks_for_the_task_fails_it`.

**Cost.** The task also fails if such a child only wanted to know whether it runs in one, and caught the error. A function has the variable `TABLESTACK_REFUSAL_NOTE`.
