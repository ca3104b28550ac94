# A resize put most voters into one zone

**Found by** a model that tested `e2210dd9`.

**How it showed.** A store of zone b was restarting during `replicas set 5`, and partitions got three voters in zone a.

**Cause.** A resize did not wait for a silent store, as a drain does.

**Fix.** From format 15 on it waits, when it grows or shrinks, if one zone would have half of the voters and the silent store would help. It goes on once that store is dead.

**Test.** `a_resize_waits_for_a_silent_store_rather_than_give_one_zone_half_of_the_voters`. It was not run without the fix: what it asserts is what the script showed to be false.

The script itself still reports the bug, for another reason. It leaves the store down until it is excused, counts only the other voters, and so finds two of four in zone a. With all replicas counted it finds no partition.

**Cost.** A resize may wait for up to `--dead-after`.
