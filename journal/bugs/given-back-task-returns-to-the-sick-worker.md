# Given back task returns to the sick worker

**Found by** a model that tested `e2210dd9`.

**How it showed.** One machine's port drops jumbo frames. Its worker cannot save a large file, and gives the task back after 15 s. The task's input is on that machine, so it is sent there again and again, beside five idle machines. The job never ends, and nothing names the worker. 4 of 4, watched for 70 to 90 s. The script has one partition, so that a partition has several workers. With more partitions for six workers this job ended, but a job of functions was seen to stick in the same way.

**Cause,** as read at that commit. `os/scheduler/src/attempts/leases.rs:64` requeues the task with no memory of the worker, and counts nothing against it. `dispatch/locality.rs:156` then prefers that worker. Refer such a task to another node, as after `Blame::Unclear`.

**Fix.** A worker that cannot reach the holders says so (`Blame::Reach`, from format 15 on), and the task is referred to another node. If that finishes it, the first worker can be set aside. With a backlog of a block or more, the machine is also found to be slow within two seconds.

**Test.** `tasks_leave_a_machine_that_has_their_inputs_and_can_save_nothing` in `crates/testing/sim/src/stories/sickness.rs`.

**Cost.** None.
