# A leap of the clocks erased lineage and history

**Found by** a model that tested `e2210dd9`.

**How it showed.** With the stores' clocks 90 days ahead for ten seconds, today's `history` and the lineage of a file deleted today were gone.

**Cause.** Both aged their rows by the wall clock.

**Fix.** From format 15 they age by an `AgeClock`, which follows the cluster's time at most 1% faster than the partition's ticks, and goes back at once. Rows keep their wall times, so none is rewritten.

**Test.** `lineage::a_leap_of_the_clocks_ages_neither_lineage_nor_history` in the kernel's scenarios. It has the steps of the script that showed the bug on the old build, and was not itself run without the fix.

**Cost.** Rows stay longer by the time for which the cluster was down, until the clock has caught up. The limits on their number still hold.
