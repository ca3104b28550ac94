# Cancel hangs beside a hung disk

**Found by** a model that tested `e2210dd9`.

**How it showed.** A scratch disk hangs under running programs. `job cancel --timeout 5` never returns and prints nothing; once it was watched for 300 s. `job retry` then fails with "partition 0 is unavailable (the store's queue is full)", which is false. So the owner cannot move the job to sound machines. 4 of 4.

**Cause,** as read at that commit. `worker/src/attempt/mod.rs:98` reports only once the killed processes have gone, while the lease is renewed. `client/src/jobs.rs:195` waits for that without limit. Give up after a while, and name the worker.

**Fix.** The wait for a killed program's end is over when the scratch disk is found to [have hung](hung-scratch-keeps-its-tasks-for-ever.md). The cancellation then returns, after about 22 s.

**Test.** `a_cancellation_does_not_wait_for_a_program_that_a_hung_disk_keeps_from_ending` in `crates/testing/sim/src/stories/sickness/hung_scratch.rs`.

**Cost.** A killed process that waits for the disk can still finish the system call that it is in.
