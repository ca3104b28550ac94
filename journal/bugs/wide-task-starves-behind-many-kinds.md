# A wide task starved behind many kinds

**Found by** a model that tested [the window on a job's queues](../rows-and-dispatch-at-size.md), which had caused it.

**How it showed.** Behind 80 kinds that suited no worker, a wide task had not started after 45 s. It had taken 2 s.

**Cause.** Its queue was only in the moving half of the window, and lost its claim at each tick.

**Fix.** [A pane for the queues that suit a worker](unfit-kinds-hold-up-their-jobs-other-tasks.md) keeps it in sight, with its claim.

**Test.** `a_wide_task_keeps_its_claim_behind_many_kinds_that_suit_no_worker`.
