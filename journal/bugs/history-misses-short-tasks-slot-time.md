# `history` missed a part of short tasks' slot time

**Found by** a model that tested `ae769f58`.

**How it showed.** 1,500 tasks of 100 ms had 126 slot-seconds.

**Cause.** `history` adds up the slots of leases. A worker that has just come to a partition starts reserved tasks in slots that it has yet to lend there.

**Fix.** From format 15 each part keeps the work that its attempts have reported, less the time for which their leases had slots. `history` gains whatever that sum has risen to. To add each task's own excess would count the jitter of the reports too.

**Test.** The scenario `shares::the_history_has_the_work_of_a_task_that_ends_before_its_lease_has_slots`.
