# A program that stopped its keeper outlived its time limit

**How it showed.** `stopped-keeper-outlives-cancel`: a program sent its keeper SIGSTOP, and then outlived its timeout of 2 s and `job cancel`.

**Cause.** The worker only hung up on the keeper, and waited.

**Fix.** It came with [the watchdogs](../watchdogs.md). Timers wake a keeper that is stopped, and the worker kills the tree of one that is slow to go.

**Test.** `cli`: `a_tree_that_has_stopped_its_keeper_ends_all_the_same`, and `…_ends_though_its_worker_is_paused_or_killed`.

**Cost.** A keeper wakes ten times a second while its program runs.

A program that stops its keeper in a loop needed [another fix](program-holds-its-keeper-stopped.md).
