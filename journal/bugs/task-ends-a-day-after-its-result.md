# A task's work ended a day after its result was recorded

**How it showed.** Seed 4006265 of the simulator, one of 10,000. A store had started with its clock a day ahead. One task was done, with the right result, but its `started_at` and `ended_at` lay a day in the future. So `verify` blamed the job, and its waits were wrong.

**Cause.** A worker takes its time from the stores. It had been a day ahead when it timed that task, and was set back before the report got through. The store recorded the times as they came.

**Fix.** Work that would end after the entry that reports it is moved back, so that it ends then.

**Test.** `work_that_was_timed_by_a_clock_a_day_ahead_has_ended_when_it_is_reported` among the kernel's scenarios.

**Cost.** None. It applies from format 9.

**Limits.** The true start is not known, so that one task may seem to overlap the next in its slot. Workers now [correct such a report themselves](wrong-clock-mistimes-tasks.md), so this is only a last guard.
