# A child outlasted its function's time limit

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A function with `timeout_s=2` left a process of 20 s, and was done after that.

**Cause.** The wait for the interpreter's exit ignored the limit.

**Fix.** That wait ends with the limit, though no sooner than 2 s after the function has returned.

**Test.** `test_values.py::test_a_time_limit_covers_the_processes_that_a_function_leaves`, which fails with the package and the binary from before the fix.
