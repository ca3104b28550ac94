# A wide or urgent task with an input starved

**How it showed.** `wide-task-with-input-starves`: 3 of 8 tasks of priority 100, as wide as the worker, never started in 90 s, while 100 tasks of priority 0 ran.

**Cause.** Once the worker had emptied, the task was parked for its input's name, and its slots went to others. The name went back after 2 idle seconds, so the same happened at each turn.

**Fix.** The slots are *held* while the task fetches names, and it comes back with a [claim](wide-task-starved-by-other-job.md). That is done if it is wide, if tasks of a lower priority wait, or if it has fetched its names before.
A hold ends after 2 s, since a partition is then probably down. While such a fetch is stuck, its job gets no more holds, and nor does any task that has yet to fetch for the first time.

**Test.** `kernel`: `a_wide_or_urgent_task_keeps_its_slots_while_it_fetches_its_inputs`, `tasks_whose_inputs_have_gone_again_by_their_next_turn_start_all_the_same`, and two tests of a partition that is down in `claims.rs`.

**Cost.** Held slots idle for a round trip between partitions, or for 2 s when one goes down. Format 9 has a new table, `held_slots`, and a flag in each unfinished task.
