# What one function had printed was in the next one's log

**How it showed.** Found by reading. After `sys.stdout.reconfigure(write_through=False)`, a task's lines were in the log of a later task, or in none.

**Cause.** The streams were flushed at a task's end only if it had replaced them.

**Fix.** They always are.

**Test.** `python/tests/test_isolation.py`: `what_a_task_has_had_its_stream_hold_back_is_in_its_own_log`.

**Cost.** Two flushes for each task.
