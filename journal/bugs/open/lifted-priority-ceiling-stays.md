# Lifted priority ceiling stays

**Found by** a model that tested `e2210dd9`.

**How it showed.** After `team set --priority 0` and then `none`, the team's waiting tasks stay at 0. Its job of priority 50 starts nothing while one of 10 runs. Plain use. 3 of 3.

**Cause,** as read at that commit. `crates/os/scheduler/src/tables/task.rs:301` overwrites the priority that was asked for. Keep that, and apply the ceiling to the queue's key.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/teams/lifted-priority-ceiling-stays.py) shows it.
