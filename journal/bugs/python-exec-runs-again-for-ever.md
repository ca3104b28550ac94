# A function that called `exec` ran again for ever

**How it showed.** `clients/python-exec-runs-again-for-ever.py`: it was started 8 times in 75 s, with no retries, and did not end.

**Cause.** An interpreter that hung up and did not exit within 10 s counted as interrupted, which is no fault of the task's.

**Fix.** That fails the attempt, and the error says why.

**Test.** `python/tests/test_isolation.py`: `a_function_that_becomes_a_program_fails_once`.

**Cost.** None.
