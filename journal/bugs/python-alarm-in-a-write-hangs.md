# A function hung if its alarm rang inside a write

**How it showed.** A function wrote files until a handler of SIGALRM raised `TimeoutError`, caught that, and returned. Of 40 such tasks, one never ended.

**Cause.** The exception came after a file's size had been announced, and before its bytes. The worker took the task's next messages for those bytes, and waited for the rest.
A handler or finalizer that used the task at that moment put its message into the file in the same way.

**Fix.** The interpreter's end of the line counts the bytes that it owes. If it is to send a message before those, it exits and says why, as it does if a file's source fails.

**Test.** `python/tests/test_isolation.py`: `a_handler_that_breaks_into_a_write_fails_its_task`.

**Cost.** None.
