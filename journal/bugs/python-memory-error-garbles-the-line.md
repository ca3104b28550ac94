# After a `MemoryError`, an input's bytes were taken for messages

**How it showed.** A function tried to read an input whole, and fell back on smaller reads if that did not fit. Its interpreter was killed by signal 6.

**Cause.** The bytes that had found no room stayed on the line to the worker, where the next read took them for its answer.

**Fix.** They are read and dropped before the error is raised.

**Test.** `python/tests/test_isolation.py`: `a_function_can_go_on_after_an_input_has_not_fitted_its_memory`.

**Cost.** Such an error comes only when all the bytes have been fetched.
