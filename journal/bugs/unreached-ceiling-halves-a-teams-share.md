# Unreached ceiling halves a teams share

**Found by** a model that tested `e2210dd9`.

**How it showed.** Teams of weight 3 and 1 share 64 slots. With a ceiling of 60, well above its share, the first gets 20 to 25 slots instead of 48, with tasks of 1 s. In one run with tasks of 5 s (`TASK_MS=5000`) it got 7. The known issue is about very short tasks, and its advice to make them longer makes this worse. No fault. 3 of 3.

**Cause,** as read at that commit. `crates/os/jobs/src/allowances.rs:13,49`: the whole ceiling lies on one or two partitions and moves every 3 s, while the other team's tasks fill the workers at the other fourteen. Divide by demand while a team is far below its ceiling, and move an allowance only when it is not being used.

**Fix.** That cause was only a part: with allowances that stayed, the team still held 23.5 slots. The slots came free where it had no allowance. They now go to where it has one, while it is behind: [Ceilings that follow use](../ceilings-follow-use.md). The teams then held 44.6 and 15.3 slots. [Reserved tasks still count against the ceiling](open/short-tasks-use-little-of-a-teams-ceiling.md), which matters for short tasks.

**Test.** The scenario `ceilings::a_ceiling_above_a_teams_share_costs_it_nothing`. It fails if the slots do not follow the allowance, but it passes with the old timer, since it has only two partitions. Only the script showed that.
