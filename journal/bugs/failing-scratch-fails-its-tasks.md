# Failing scratch fails its tasks

**Found by** a model that tested `e2210dd9`.

**How it showed.** A scratch disk begins to give I/O errors. The programs and functions that are running there fail for good, 2 to 5 of each, and so their jobs fail. A moment later the worker itself says that its disk is broken. 3 of 3.

**Cause,** as read at that commit. `sandbox/src/keeper/program.rs:120` asks only whether the folder is full or gone, and `worker/src/kinds/python.rs` only reads the error's words. Try a write in the folder after any failure.

**Fix.** After a failure that would be the task's, the worker examines its machine: it takes eight process ids, and writes to the scratch disk. If that fails, the task gets a second opinion.

**Test.** `a_failure_on_a_machine_that_then_fails_its_examination_uses_no_retry` in `crates/cli/tests/cluster/programs/panics.rs`.

**Cost.** Eight short threads after each failure. A task that may run only once is still blamed.
