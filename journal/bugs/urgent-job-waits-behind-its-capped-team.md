# Urgent job waits behind its capped team

**Found by** a model that tested `e2210dd9`.

**How it showed.** In a team at its ceiling on slots, a step of priority 100 waits 50 s, while the same team starts 2,900 tasks of priority 0. On a full cluster with no ceiling it waits 0.1 s. No fault. 3 of 3.

**Cause,** as read at that commit. `allowances.rs:52-64`: the ceiling goes round the partitions by waiting time alone. Put the highest waiting priority, and the owner's lead, in `Need`.

**Fix.** Partitions ask by priority, and the highest is served first: [Ceilings that follow use](../ceilings-follow-use.md). The longest wait was 0.8 s.

**Test.** The scenario `ceilings::an_urgent_task_gets_its_teams_next_slot_on_any_partition`.
