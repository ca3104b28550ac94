# Mixed memory sizes idle the workers

**Found by** a model that tested `e2210dd9`.

**How it showed.** 8,000 short programs ask for 256, 1,024 or 2,048 MiB, on two workers of 4 GiB. They run at 24 to 34 a second, and the workers mostly idle. If all ask for 2,048, they run at 300 to 820. With one partition the mixture runs at 1,200. `ddf19c2d` is as slow with such mixtures. With eight workers and tasks of 100 ms the loss was small. 4 of 4.

**Cause,** as read at that commit. Probably `dispatch/needs.rs:133`: the partitions earmark memory for each other's tasks, and a worker is held for 50 ms at each move.

**Cause,** as found. Each partition had a claim for each size. Once all claims were a second old, a worker started one task, and was then held for the next rival. That kept the claims old.

**Fix.** A worker that has started a task works for that partition for 100 ms, whichever rivals of the same priority wait. The mixture then ran at 241 a second beside 256 for one size, where it had run at 31 beside 313. A rival can wait for one more round of tasks.

**Test.** `a_worker_that_has_come_for_a_task_with_needs_is_filled_before_it_goes_to_the_next_rival`.
