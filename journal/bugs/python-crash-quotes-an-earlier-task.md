# A crash was explained by what an earlier task had printed

**How it showed.** Found by reading. A function's child printed to standard error, and the function succeeded. A later one crashed, and its error quoted those words as the reason.

**Cause.** The worker quotes the end of a dead interpreter's standard error, which all its tasks share.

**Fix.** The interpreter prints a NUL there as it begins a task, and the worker quotes only what follows the last.
The worker now [reads the pipes itself](function-log-lacks-raw-output.md), which needs no NUL, and wakes no keeper.

**Test.** `python/tests/test_isolation.py`: `a_crash_is_not_explained_by_what_an_earlier_task_printed`.

**Cost.** Each call wakes its keeper once. An empty function on one interpreter took 140 to 176 µs in place of 121 to 145, with a debug build on a busy machine.
