# A task was done, and its `atexit` hook never ran

**Cause.** An interpreter stays for the next task, and is killed when idle. A hook that wrote an output was lost with it.

**Fix.** `atexit.register` notes who calls it. A task's hooks run when its function has ended, before its open files are saved, and the interpreter is then spent. `logging`'s handlers are flushed after every task.
Hooks of the standard library, and those that an installed library registers on import, are left. To run those would start an interpreter for every task that imports such a library. The function's own package is never a library.

**Test.** `test_exits.py::test_a_tasks_exit_hooks_run_before_it_is_done`.
