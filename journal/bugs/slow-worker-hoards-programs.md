# Slow worker hoards programs

**Found by** a model that tested `e2210dd9`.

**How it showed.** A machine with 4 slots and a hundredth of the link runs programs as fast as any, and saves one output a second. It comes to hold 52 to 85 tasks, and a job of 7 s takes 62 to over 90 s. SQL shows all but four of them as `reserved`, for a minute, though they have run. 3 of 3.

**Cause,** as read at that commit. `worker/src/kinds/program_outputs.rs:48` frees the slot before the output is saved, and `ledger/mod.rs:377` asks for one more task for each. The cap of eight a slot holds only for each session. Stop vacating while saves lag behind.

**Fix.** A task leaves its slots only while the bytes of all such tasks are within what its process has saved in the last half second ([the design](../saving-without-slots.md)).

**Tests.** `the_bound_follows_what_is_really_saved`, and the simulator's story `a_worker_that_saves_slowly_takes_hardly_more_tasks_than_it_has_slots`. All kinds of task go through the one rule.
