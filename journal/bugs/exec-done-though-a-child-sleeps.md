# A task was done while its child slept

**How it showed.** `exec-done-though-a-child-sleeps`: `sh late &` slept for 15 s before it appended to the output, and the task was done with one line of two.

**Cause.** The keeper took a process that was idle for 10 s for a daemon.

**Fix.** [A task is done when its last process has ended](../ends-of-tasks.md).

**Test.** `cli`: `a_process_that_outlasts_the_time_limit…`.
