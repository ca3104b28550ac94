# A partition that is down keeps its part of a ceiling

**Found by** the model that fixed [the rest of this bug](../down-partition-stops-a-team.md).

**How it showed.** A team's only job lies on one partition, which therefore has its whole ceiling. That partition goes down, and the team starts nothing elsewhere. [The script](../../../checks/known/record/down-partition-keeps-its-part-of-a-ceiling.py) shows it.

**Cause.** Partition 0 cannot tell a partition that is down from one that is only cut off from it. The second goes on starting tasks within its allowance, so that a job outlasts partition 0.

**Not fixed.** Two designs failed on paper. To take the allowance back after a time passes the ceiling in a split network. To let it lapse at the partition too stops every such team while partition 0 is down, and still misses long tasks that run behind the split.
