# After an unsafe recovery, partitions disagreed on a name's home

**How it showed.** It was a suspicion from reading, beside `forcing-leaves-job-running`, and a scenario then showed it. If `/` had spread in the lost time, a new name could be made twice, or a transaction wait for ever.

**Cause.** The partition that went back had forgotten the spread, and nobody told it again.

**Fix.** Each partition repeats to a recovered one the spreads of the directories that either has made. A maker that had forgotten one spreads the directory again, and keeps the names that it has by then.

**Test.** `a_spread_of_the_root_that_a_partition_has_lost_still_leaves_each_name_one_home` among the kernel's scenarios.

**Cost.** None. A name that both the maker and its other home made before they had heard each other stays in both places, and the maker's counts.
