# One broken worker failed most of a job

**How it showed.** The script `broken-worker`. One worker of four lacked the program, or its scratch folder. 328 or 228 of 400 tasks failed, with 3 retries each.

**Cause.** It failed fastest, so it got the retries, and its own faults were charged to the tasks.

**Fix.** [Such a task gets a second opinion on another node](../broken-workers.md), and a worker that fails what others finish is set aside.

**Test.** [`a_worker_that_lacks_a_program_fails_no_task_and_is_set_aside_until_it_has_it()`](../../crates/cli/tests/cluster/programs/broken.rs) and [`tasks_wait_for_the_only_worker_until_it_has_its_scratch_folder()`](../../crates/cli/tests/cluster/programs/broken.rs).

**Cost.** A wrong task that exits with 127 runs on up to 16 nodes, also without retries.
