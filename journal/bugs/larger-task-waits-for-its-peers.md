# A task waits for all the somewhat smaller tasks of its job

**How it showed.** A job's sixth task needed 2,000 MB, and a thousand others 1,100 MB. Forty of those had started, and it had not. The tests of starvation have the large task in a job of its own.

**Cause.** Amounts between two powers of two shared a queue, in which the smallest went first, so that a task that fits no worker held up no other.

**Tried.** Four queues for each power of two. In the simulator, among 599 tasks of 1,100 MB and a second each, the larger task's file was there after 2 s on one partition, but after 69 s on six. That second wait is unexplained, so the change was left out.
It would also only narrow the bug.

**Fix.** A queue is in the file's order, and its first task makes the claim. Only when that has no room is the smallest task of the footprint offered, from [an index of its own](../ready-queues.md).

**Test.** `a_task_does_not_wait_for_the_later_tasks_that_need_less_memory` and `a_task_that_fits_no_worker_holds_up_none_that_needs_a_little_less`, in the simulator's `stories/needs.rs`.

**Cost.** A second row for each ready task that states its memory. On a partition where a task that fits no worker at all stands first, the others of its footprint still go smallest first.
