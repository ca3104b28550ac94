# `replicas set` returned before any copying had begun

**Found by** a model that tested `e2210dd9`.

**How it showed.** `replicas set 3 --large-files 3` exited with 0 while a file had one copy, with one link between stores down. Losing that disk lost the file.

**Cause.** Owners hear of the new number by a partition message, and counted by the old one until then.

**Fix.** `Survey::confirm` first reads each owner's copy of the map, and fails if its number differs. An owner that knows fewer nodes than that number says so. `status`, `node settle` and `replicas set` share that test.

**Test.** `an_owner_that_counts_by_an_old_number_confirms_nothing` has only the rule, since the tests on real processes cannot hold a partition message back. It uses what the fix adds, so it cannot be built without it. The script failed before the fix and passes after it.

**Cost.** `status` reads the map once from each partition.
