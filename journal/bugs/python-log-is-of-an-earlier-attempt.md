# A task showed the log of an earlier attempt

**How it showed.** `clients/python-log-is-of-an-earlier-attempt.py`: a task that was done had its failed attempt's log, with exit code 1.

**Cause.** An attempt that printed nothing sent no log, so the old one stayed.

**Fix.** Every attempt but the first has a log, also when its interpreter dies. What a task has left in a buffer of its own is flushed into its own
log.
A task that has replaced `sys.stdout` no longer silences the next.

**Test.** `python/tests/test_isolation.py`: `the_log_is_of_the_last_attempt`, `what_a_task_has_buffered`, `silences_no_other`.

**Cost.** One row for each function that runs again.
