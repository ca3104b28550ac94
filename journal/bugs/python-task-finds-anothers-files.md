# A function found an earlier task's files

**How it showed.** A retry counted its failed attempt's lines.

**Cause.** An interpreter kept one folder for all its tasks.

**Fix.** The folder is emptied after each attempt: see [the decision](../functions-start-clean.md).

**Test.** `python/tests/test_clean_start.py`: `a_task_and_a_retry_find_nothing_of_an_earlier_attempt`.
