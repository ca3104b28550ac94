# The history of a few nights collapsed stores that were short of memory

**Found by** a model that tested `e2210dd9` at its limits. It is the older lead `month-in-little-memory-collapses`.

**How it showed.** Nights of 300,000 tasks ran one after another under `--memory-limit 800M`. Night 14, 16 or 20 all but stopped, and thousands of tasks ran again.

**Cause.** Each directory that has spread has a row with about 2,000 hashes. The row counted as 16 bytes, so a leaf took 256 of them, and soon outweighed what an entry may leave unpacked. Each task's start then evicted the leaf and read it back.

**Fix.** From format 15 on those rows are in a table with four to a leaf, and the upgrade moves them. The [bound on unpacking](../rows-and-dispatch-at-size.md) also allows for the heaviest page, in any format.

**Test.** `a_lookup_unpacks_few_of_many_spreads_once_the_format_is_raised`. With the old leaves, its lookup unpacks all 200 rows.
