# A removed job's tasks wrote files after an outage

**Found by** a model that tested the core at `97928c34`.

**How it showed.** Two stores of five stalled. `job cancel` exited with 3, and `job rm` then with 0. When the stores woke, up to 20 of the job's tasks wrote their files.

**Cause.** `job rm` took any job that was not running, also one whose partitions had not all heard of its end.

**Fix.** The command waits until the job has settled, and names the partition that is down. Python's `remove` still removes such a job, which a test demands. Its `cancel` has raised `OutcomeUnknown` before.

**Cost.** A job cannot be removed while one of its partitions has yet to hear that it was cancelled.

**Test.** `a_wait_for_a_cancelled_job_names_the_partition_that_cannot_hear`.
