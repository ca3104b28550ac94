# An unsafe recovery dropped the best replica

**Found by** a model that tested `e2210dd9`.

**How it showed.** A learner had copied a whole partition, and both current stores were lost. The recovery went on from a store that had long been dead, and lost a confirmed file.

**Cause.** The recovery ended the move, and so dropped the learner.

**Fix.** A surviving learner of a partition that has lost its majority becomes a voter, and the voters go on from the best log. `node abandon` still refuses a partition of which only an empty learner is left.

**Test.** `an_unsafe_recovery_gives_a_learner_a_vote_if_its_partition_has_lost_its_majority`. It was not run without the fix: what it asserts is what the script showed to be false.

**Cost.** If the learner had not caught up, the repair may wait for its copy.
