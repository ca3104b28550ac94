# With partition 1 down, no file could be read

**How it showed.** `first-partition-down-hides-all-files`: with partition 1 down, 0 of 30 files in 30 directories could be read. With partition 3 down it was 27.

**Cause.** Every path begins with a name in the root, and those are at home on partition 1. Its loans went back when they were idle.

**Fix.** The partition that made a directory at the top has the names in it, so nothing below can do without that one anyway. It now keeps a [standing loan](../../crates/os/files/src/sharing/top.rs) of the directory's own name.
A partition that cannot reach the home asks around, and gets a second-hand copy from the maker. The maker neither changes the name nor returns its loan until all those copies are back, so none is ever stale, and no clock is involved.
If a partition goes down with such a copy, the maker tells the home that the name is held up, so a writer expires and blocks no reader.
After an unsafe recovery a partition drops its copies as it hears of that, as it does its loans, and takes none that was made without knowing of it.

To lend those names to all partitions for good was rejected: any partition that is down would then keep every one of them from being changed.

**Test.** In the kernel's `outages`: `files_elsewhere_stay_within_reach_while_the_partition_of_the_root_is_down`, `no_name_changes_while_a_second_hand_copy_of_it_is_out`,
`a_writer_that_waits_for_a_second_hand_copy_on_a_partition_that_is_down_expires_and_blocks_no_reader`,
`no_second_hand_copy_is_used_by_a_partition_that_has_heard_of_an_unsafe_recovery` and `only_its_maker_keeps_a_directory_at_the_top_from_being_moved`.
The kernel's `shuffled_outages` moves and deletes such directories at random while partitions take turns at being down, and checks each answer in the entry that gives it.

**Cost.** Format 9 has two tables and four partition messages. A directory at the top cannot be moved or deleted while its maker is down; before, that held only for half a minute after its last use there.
To change its name always takes a recall. Each has a row on two partitions, and the root's first 4,096 names are read once a second. In an outage, a partition's first use of another's directory waits two or three seconds.
Once the root has spread, its new names have their homes by hash, and no standing loans.

**Open.** `new-name-in-root-needs-first-partition`. Only a name's home knows that the name does not exist, so it alone can make one, and can list the root. To spread the root from the start would only move the outage:
each partition would stop its share of the new names, and any of them every listing. To bear the loss of any one partition, each name in the root would need the consent of a majority of partitions. That has not been built.
