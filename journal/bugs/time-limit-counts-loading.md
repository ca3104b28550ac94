# A function's time limit counted its loading

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A function of a microsecond had `timeout_s=0.5`, and took a large dict from a future. Every call timed out before it began.

**Cause.** The clock started before the call was unpickled and its modules imported.

**Fix.** The interpreter says when a function with a limit begins. It also says when the function has ended, since freeing that dict took as long, which a first fix overlooked. Loading and freeing each have the limit and five minutes.

**Test.** `test_values.py::test_a_time_limit_does_not_count_the_loading_of_a_call`, which fails with the package and the binary from before the fix.

**Cost.** The interpreter's protocol has a new version, so a worker and its package are upgraded together, as before.
