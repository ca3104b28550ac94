# A forked child's effects were lost or doubled

**How it showed.** `clients/python-forked-effects-lost-or-doubled.py`: a task was done with none of the four files that its children wrote, and a
message sent before a fork arrived twice.

**Cause.** A child shares the line to the worker, and has a copy of its unflushed buffer.

**Fix.** A child that uses the line gets an error. It also notes that in shared memory, so the task fails even if nobody looks at the child's exit
code.

**Test.** `python/tests/test_isolation.py`: `a_forked_child_that_uses_the_task_fails_it`.

**Cost.** None.
