# A stuck program's child ran on beside the next attempt

**Found by** a model that tested the system at its limits. The fix of [a hung scratch disk](hung-scratch-keeps-its-tasks-for-ever.md) had caused it.

**How it showed.** A script started a child with `setsid`, and then waited for its hung scratch disk. After 20 s the task went to another machine, or `job cancel` returned, and the child went on writing to a shared folder.

**Cause.** The keeper killed only its own children and the program's group, and relied on their deaths to bring it the rest. A parent that waits for a disk never dies. The worker still took the whole tree for killed.

**Fix.** The keeper and the worker's reaper both call `kill_under`, which kills every descendant, until a sweep finds no new one.

**Test.** `a_cancellation_ends_the_children_of_a_program_that_waits_for_a_shared_folder`. The tester's script passes too.

**Cost.** One more reading of `/proc` for a program that leaves processes.
