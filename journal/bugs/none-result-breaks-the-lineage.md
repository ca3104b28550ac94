# A function that returned None broke the lineage

**Found by** a model that tested `e2210dd9`.

**How it showed.** A check read a sample and returned `None`. The verdict that took its future had no ancestors.

**Cause.** `None` is stored as no value, and only a stored value got a version.

**Fix.** From format 15 every function that has a record gets one.

**Test.** `test_lineage_follows_none_and_no_mere_wait_among_many` in `python/tests/test_lineage.py`. It has the steps of the script that showed the bug on the old build, and was not itself run without the fix.

**Cost.** Such a function's record is no orphan until its job is removed, and `descendants` lists its `value:ID`.
