# A function was done while its thread still wrote

**How it showed.** Found by reading. A function handed four writes to a `ThreadPoolExecutor`, and returned without waiting. It was `done` with none of the files, or with some.
Under `ProcessPoolExecutor` such a thread finishes its work.

**Cause.** [An interpreter in which a task leaves a thread is ended](python-failed-task-has-effects.md). That is right for a function that has raised. For one that has returned, what the thread had done so far took effect.

**Fix.** After a function has returned, the interpreter does as Python does at its exit: pools finish their work, and threads that are no daemons are joined. If that takes over 10 s, the attempt fails, as a program's does whose child still writes.
It also fails if such a thread raises, as one does that gives a pool more work.

**Test.** `python/tests/test_isolation.py`: `a_thread_that_is_no_daemon_is_waited_for…`, `a_thread_that_is_cut_short…`.

**Cost.** A function fails if it leaves a thread that is no daemon and runs for over 10 s more, though the thread may have nothing to write. The package calls a private function of `threading`, as `multiprocessing` does.
