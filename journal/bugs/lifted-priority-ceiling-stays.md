# Lifted priority ceiling stays

**Found by** a model that tested `e2210dd9`.

**How it showed.** After `team set --priority 0` and then `none`, the team's waiting tasks stay at 0. Its job of priority 50 starts nothing while one of 10 runs. Plain use. 3 of 3.

**Cause,** as read at that commit. `crates/os/scheduler/src/tables/task.rs:301` overwrites the priority that was asked for. Keep that, and apply the ceiling to the queue's key.

**Fix.** From format 15 a task keeps the priority that it asked for. Its priority is worked out from that whenever it joins a line, or its job's steering changes. A task that was lowered under format 14 has lost what it asked for.

**Test.** The scenario `ceilings::a_ceiling_on_priority_holds_for_later_attempts_and_no_longer_than_it_is_set`.
