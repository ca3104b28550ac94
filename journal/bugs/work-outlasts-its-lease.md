# A task's `ended_at` could still follow its `finished_at`

**How it showed.** By reading [the earlier fix](task-ends-a-day-after-its-result.md), and then in the kernel's scenarios.

**Cause.** That fix moves the work back, but no start is before its lease. So work that a fast clock had timed as longer than the time since the lease ended in the future.

**Fix.** Its length is cut to that time.

**Test.** `work_that_was_timed_by_a_fast_clock_has_not_outlasted_its_lease`.

**Cost.** None. It applies from format 10.

**Limits.** By the cluster's clock such a task has then slept too briefly, and `verify` says so. Workers now [time their work by that clock](wrong-clock-mistimes-tasks.md), so this is only a last guard.
