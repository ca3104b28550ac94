# A function was done before its forked child was refused

**How it showed.** Found by reading. A function started a `multiprocessing.Process` that wrote a file through the task, and did not join it. It was `done`, with no file and no error.

**Cause.** [A child that uses the task fails it](python-forked-effects-lost-or-doubled.md), but this one came after the end.

**Fix.** Children of `multiprocessing` that are no daemons are joined [like threads](python-done-while-its-thread-writes.md), as Python does at its exit. One that Python would not wait for is not waited for.

**Test.** `python/tests/test_isolation.py`: `a_forked_child_that_uses_the_task_after_the_function_has_returned_fails_it`.

**Cost.** A function that leaves such a child, as a `Manager` is, costs a new interpreter. It fails if the child runs for over 10 s more.
