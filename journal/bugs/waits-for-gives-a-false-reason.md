# `waits_for` gave a false reason on full stores, and in a race for a file

**How it showed.** While the stores were too full to start tasks, ready tasks said that they waited for `slots`, though all were idle. A task that waited for its [turn on a file](../file-turns.md) said that it waited for `names` which another partition held. It had no script.

**Cause.** The reason was read from the task's rows alone, and whether the stores are full is in the entry's header. And `names` was the answer for any ready task that was in none of the queues that were looked at.

**Fix.** They say `room` and `its turn on a file`, in SQL and in `task explain`.

**Test.** `kernel`: `a_task_that_full_stores_do_not_start_waits_for_room_and_not_for_slots`, `a_task_that_waits_for_its_turn_says_so`.

**Cost.** None.
