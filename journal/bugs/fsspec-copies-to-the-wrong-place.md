# fsspec's `copy`, `get` and `put` sent files to the wrong place, and raised nothing

**How it showed.** In five ways, most of them the same for all three calls.

- With `sources, targets = zip(*pairs)`, `put(sources, targets)` gave each target another's bytes, unless the sources happened to be sorted.
- `copy(["/a"], ["/b"], recursive=True)` made an empty directory.
- `put("dir/", "/x", recursive=True, maxdepth=1)` made a *file* `/x` if `dir` held one file. With more depth, the levels that all files had in common were dropped.
- `copy("/a/", "/a/old", recursive=True)` overwrote `/a/old/f` before it had copied it, so that its bytes were nowhere.
- `put("..", "/x/", recursive=True)` wrote to the directory above `/x`.

**Cause.** All of that is inherited. fsspec pairs names one by one only if both sides are a `list`, and then expands no tree. Otherwise it sorts the sources, and takes what they have in common for their top.

**Fix.** We [pair sources and targets](../../python/package/tablestack/copying.py) ourselves, and give fsspec two lists. Two files for one target are refused, and so is a copy that would
overwrite what it has yet to read, before anything is written. The matches of a pattern still go where fsspec puts them, since its own test suite demands that.

**Test.** `python/tests/test_files_together.py`: `each_source_goes_to_its_own_target_whatever_holds_them`, `a_recursive_copy_between_two_lists_takes_the_trees_along`,
`a_copy_to_a_depth_keeps_the_shape_of_its_tree`, `a_put_of_the_folder_above_stays_within_its_target` and `a_copy_overwrites_nothing_that_it_has_yet_to_read`. `put_takes_no_folder_for_empty` had expected a dropped level, and now expects it kept.

**Cost.** One more lookup for each source of a recursive copy between two lists. Those results differ from what fsspec's other file systems give.
