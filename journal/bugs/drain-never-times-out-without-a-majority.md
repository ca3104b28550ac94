# A drain never timed out without a majority

**Found by** a model that tested `e2210dd9`.

**How it showed.** `node drain --timeout 5` still waited after 50 s.

**Cause.** Any learner in the map counted as progress.

**Fix.** A learner counts only while its partition has a leader, which it hears. A replica that reads back counts while it has met no damage, or mends some.

**Test.** `replicas::a_drain_times_out_if_the_partition_that_it_moves_has_just_lost_its_majority`. It failed on a build from before the fix.

**Cost.** A waiting command asks the stores for their status once a second.
