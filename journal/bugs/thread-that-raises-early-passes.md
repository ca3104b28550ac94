# A function's thread that raised early did not fail its task

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** The thread wrote one of two files, and raised before the function returned. The task was done.

**Cause.** The hook for threads' exceptions was set only after the function had returned.

**Fix.** It is set before the call, and passes the exception on, so that the log has it.

**Test.** `python/tests/test_like_a_pool.py`: `a_thread_that_raises_before_its_function_returns_fails_the_task`.
