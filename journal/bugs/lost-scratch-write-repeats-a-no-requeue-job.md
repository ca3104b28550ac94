# A lost scratch write repeats a job that may run only once

**Found by** a model that tested failing disks. `e2210dd9` does not have it.

**How it showed.** A neighbour's write was lost on the scratch disk while a `sbatch --no-requeue` job ran. The job ran to its end, and then again on another machine.

**Cause.** The keeper's error took the place of the program's end, so the attempt had no log. The partition takes an attempt without a log for one that has not begun, and asked for a second opinion.

**Fix.** A keeper says when a program has not started. Any other error from running a task that may run only once is the task's, and fails it.

**Test.** `a_job_that_may_run_only_once_does_not_run_again_for_a_neighbours_lost_write` in `crates/cli/tests/cluster/programs/scratch.rs`.
