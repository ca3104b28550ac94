# A wide task waited for a worker that had a long task

**How it showed.** `wide-task-waits-behind-long-task`: an urgent task of 4 slots waited for a worker with a task of an hour. The other worker could have been emptied in 0.3 s, and ran 400 tasks of a lower priority in 30 s.

**Cause.** One worker was kept, the emptiest. A worker with only its long task left stays the emptiest.

**Fix.** Nothing says how long a task will run, so more workers are tried. In the last quarter before the wait reaches 4 s, 8 s, 16 s and so on, the task is *overdue*, and 2, 4, 8 and so on more workers are kept for it.
Other partitions send them if need be. The same holds for a wide task that waits for a second opinion. Trying one worker after another would idle less, but would give up what has been gathered, and so multiply the wait where all tasks are long.

**Test.** `kernel`: `a_wide_task_does_not_wait_for_a_long_task_while_another_worker_could_be_emptied`, `nor_does_one_that_waits_for_a_second_opinion`, and `a_wide_task_that_no_worker_can_be_emptied_for_stops_the_others_only_for_spells`.
The simulator's check of idle slots allows for just these workers, in just these spells.

**Cost.** While a wide task waits because every worker that is wide enough has a long task, those workers start nothing of its priority or below for a quarter of the time, and the spells grow with the wait.
A partition's wants have a new field in format 9.
