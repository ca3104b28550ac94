# `verify` blamed programs that use their variables

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A right run of programs that use `$TABLESTACK_SLOTS`, or print a Python set, was called wrong by `verify --run-programs`.

**Cause.** It set only `TABLESTACK_TASK`.

**Fix.** It takes the hash seed and the thread counts from the function that a worker uses, and sets the slots, the attempt and the memory.

**Test.** `programs::turns::verify_gives_a_program_the_variables_that_a_worker_does`, which fails with the binary from before the fix.
