# A tree's copy held every name in memory

**Found by** a model that tested `e2210dd9`.

**How it showed.** `fs cp --recursive` took 501 MiB for two million files before it copied the first.

**Cause.** It listed the whole tree first.

**Fix.** It copies as the listing goes, 1,024 names of up to 32 directories at a time. A copy within its own tree still lists first, since it must replace none of its sources. So do `fs put` and `fs get`, which choose their files' times from the whole tree. The manual now says so.

**Test.** `copying::a_recursive_copy_takes_a_wide_tree_in_pieces` checks that the pieces are whole. Only the tester's script measures the memory.
