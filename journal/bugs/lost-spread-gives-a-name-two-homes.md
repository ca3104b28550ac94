# After an unsafe recovery, partitions disagreed on a name's home

**How it showed.** It was a suspicion from reading, beside `forcing-leaves-job-running`, and a scenario then showed it. If `/` had spread in the lost time, a new name could be made twice, or a transaction wait for ever.

**Cause.** The partition that went back had forgotten the spread, and nobody told it again. A first fix did tell it, but it went on making names until the news arrived, and then kept all that it had. So a name that its other home had too stayed in both places.

**Fix.** Each partition repeats to a recovered one the spreads of the directories that either has made. Until all other work partitions have done so, the recovered one makes, lends, lists and denies no name of a directory that may have spread.
The spread then holds as it was first made. A name that has come back at the maker, and whose home is now elsewhere, is handed over, and gives way to a later one there.

**Test.** In `losses.rs` among the kernel's scenarios: `a_spread_of_the_root_that_a_partition_has_lost_still_leaves_each_name_one_home`, `a_maker_that_has_lost_a_spread_makes_no_name_that_another_home_has`
and `a_name_that_comes_back_at_the_maker_gives_way_to_a_later_one_at_its_new_home`.

**Cost.** After an unsafe recovery, the partition's names wait for one round trip to every other work partition, and so for one that is down. Format 9 has two more tables and one more partition message.
