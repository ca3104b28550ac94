# Kinds that suited no worker held up their job's other tasks

**Found by** a model that tested [the window on a job's queues](../rows-and-dispatch-at-size.md), which had caused it.

**How it showed.** Urgent tasks stood behind 400 tasks that each needed a label that no worker had. They took 38 s instead of 4, and 800 tasks of a lower priority overtook them.

**Cause.** The unsuited kinds filled the fixed half of the window. The others were seen only when the moving half came by.

**Fix.** The window has a third pane, for the first queues that a worker at the partition is equipped for.

**Test.** `a_thousand_kinds_that_suit_no_worker_make_few_claims_and_hold_up_no_other`. It used to allow 70 ticks, and now allows 2.
