# A function that had raised gave `None` as its result

**How it showed.** A function raised an exception whose class has a `__len__` that gives 0. Its task failed, but `result` returned `None`.

**Cause.** The standard `Future` asks whether its exception is true, and not whether it has one.

**Fix.** Our `result` looks again before it returns `None`.

**Test.** `an_exception_that_is_false_is_raised_all_the_same` in `python/tests/test_executor.py`.

**Cost.** None.
