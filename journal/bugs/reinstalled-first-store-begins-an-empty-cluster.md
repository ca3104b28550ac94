# A first store that was installed anew served an empty cluster for good

**Found by** a model that tested `e2210dd9`.

**How it showed.** A cluster had grown from one store. That one was installed anew with `--bootstrap` while the others stalled. It began an empty cluster, and went on serving it when they were back.

**Cause.** A store that hears its own leader ignored another history's roll calls.

**Fix.** A store that has only ever been alone stops at the first such roll call. The manual says to replace a machine without `--bootstrap`, and the flag refuses beside the mark `FOLDER.grown`.

**What is left.** A machine that has lost the receipt and the mark is just like a new one. It serves an empty cluster until another store reaches it, to clients that list no other store. What they save meanwhile stays in its folder.

**Test.** `resizing::a_first_store_that_has_begun_anew_by_itself_stops_when_it_meets_the_cluster_that_it_had_grown_into`. It was not run without the fix: what it asserts is what the script showed to be false.
