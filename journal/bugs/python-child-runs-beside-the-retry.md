# A failed function's child ran beside the next attempt

**How it showed.** Found by reading. `subprocess.run(…, shell=True, timeout=…)` kills only the shell, and raises. With `retries`, the tool then ran twice at once, on the same files outside the cluster.

**Cause.** An interpreter stayed after a function had raised, and with it all the processes that had been started in it.

**Fix.** If a function fails while its interpreter has a child or has left an orphan, the worker ends the interpreter's whole tree before it reports the outcome.

**Test.** `python/tests/test_isolation.py`: `a_child_of_a_failed_attempt_ends_before_the_next`.

**Cost.** Such a failure costs a new interpreter, and ends the helpers that earlier tasks had started there. On a kernel that lists no children in `/proc`, every failure does.
