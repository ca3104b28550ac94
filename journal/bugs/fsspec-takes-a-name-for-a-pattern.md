# fsspec took a name for a pattern, and left files out without a word

**How it showed.** With the files `a[1]` and `a1`, `rm("a[1]")` deleted `a1`. A move, copy or `get` of what `ls` had returned left `a[1]` out, and raised nothing.
A mapping's `getitems` called that key missing, and with `on_error="omit"` also any key in an outage.
A recursive copy of a list passed over a name that does not exist, and a copy between two lists stopped at the end of the shorter.

**Cause.** All of that is inherited. fsspec's `expand_path` takes every path with `*`, `?` or `[` for a pattern, and complains only if nothing at all is found.

**Fix.** Our `expand_path` refuses a pattern that is also a name, unless it matches just that, and a name that is missing. Nobody can know which of the two was meant.
`getitems` reads each key as `[]` does. Lists of unequal length are refused.

**Test.** `python/tests/test_files_together.py`: `a_name_is_not_taken_for_a_pattern_that_means_other_files`, `a_mapping_gives_several_keys_as_it_gives_each` and `a_copy_of_a_list_leaves_out_nothing_in_silence`.

**Cost.** One more lookup for each pattern, and for each source of a recursive copy. The local sources of `put` have [a fix of their own](fsspec-put-leaves-files-out.md).
