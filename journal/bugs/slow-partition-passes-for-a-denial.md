# Two slow seconds charged a task with its worker's fault

**How it showed.** By reading, in the search for [the cause of a failed test](retry-meets-the-only-worker.md). A scenario then showed it: a task that had failed on a
broken worker was given up while a sound worker was at another partition.

**Cause.** A task that has failed waits for another worker, until every partition has said that it knows none. A partition whose stream had been stalled for 2 s
counted as having said so. One election or one slow sync is enough for that. The task then used a retry, or its retry ran on the same worker.

**Fix.** Silence counts as a denial only when it has lasted 10 s. A retry runs anywhere after 5 s, as before. Our first fix timed the search and not the silence,
and an attack broke it with a short silence late in a long wait.

**Test.** `kernel`: `a_partition_that_is_silent_for_a_while_may_still_know_a_worker`, and `a_partition_that_stays_silent_keeps_no_wrong_task_from_failing` for the other side.

**Cost.** While a partition is down, and no other knows a second worker, a task that may be its worker's fault takes 10 s to fail, and a retry waits 5 s.
