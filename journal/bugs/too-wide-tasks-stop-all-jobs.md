# Tasks that fitted no worker stopped all other jobs

**How it showed.** `too-wide-tasks-stop-all-jobs`: a job had 17,000 different impossible widths on each partition. No task of a later job started, though all slots were idle.

**Cause.** An entry gives out 16,384 turns. Each width is a queue of its own, and each queue used a turn to find that it fits nowhere.

**Fix.** Only a task that is taken from its queue uses a turn.

**Test.** `kernel`: `tasks_that_fit_no_worker_keep_no_other_from_its_turn`.

**Cost.** An entry passes over all such queues, where it stopped after 16,384. It listed them all before, too.
