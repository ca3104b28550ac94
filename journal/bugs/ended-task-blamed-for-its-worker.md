# A task failed for workers that were lost after it had ended

**How it showed.** By reading, and then in the kernel's scenarios. A sound task wrote to a partition that was down. After six restarts of its worker it had failed, with `6 workers died while they ran it`.

**Cause.** A commit that waits for names keeps its lease, for as long as the outage lasts. When that lease expired, the task was charged with a death, though it had reported its outcome and ran no longer.

**Fix.** Such a task runs again at no cost.

**Test.** `outages::a_task_is_not_blamed_for_workers_that_are_lost_after_it_has_ended`.

**Cost.** None. It applies from format 10.
