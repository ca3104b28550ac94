# Idle interpreters kept large arguments

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Four jobs mapped a function over 300 MB each. The idle worker, with a cache of 256 MiB, still held all 1,200 after they were removed.

**Cause.** An interpreter kept the constants of its last tasks for the next, which might never come.

**Fix.** After 2 s without a task it lets go of them, and of its functions' pickles.

**Test.** `test_values.py::test_an_idle_interpreter_lets_go_of_its_last_arguments`, which fails with the package and the binary from before the fix.
