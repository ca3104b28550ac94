# After a restore of some folders, `status` named no store

**How it showed.** In the script `some_folders`. Three of six initial stores went back to a backup. Nothing was served, as promised, and `status` said why. But it named none of "the stores that may be to blame".

**Cause.** It named only those that had joined since the bootstrap, or had taken over from a restored one. A partition that finds a gap passes the news on as a gap, so afterwards all looked alike.

**Fix.** A gap that passes the news on is huge. Any other gap shows that its receiver has gone back in time, and the receiver records that. `status` names that partition's stores,
since one newer replica would have brought the others up to date.

The first try compared that length exactly, and the script then named an innocent store: the gap is shorter when its sender has gone back.

**Test.** `restores::status_names_the_store_that_alone_was_restored`, which also restarts the stores, and the kernel's `idle_partitions_notice_if_only_some_of_them_are_restored`.

**Cost.** One flag for each partition, in format 12. The list need not be whole: a restored store is left out if each of its partitions has a newer replica, or is as old as partition 0.
The remedy, to restore all folders again, is the same.
