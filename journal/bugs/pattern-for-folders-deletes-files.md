# `rm("/runs/*/")` deleted the files beside the folders

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** A pattern that ends in `/` matched files too, in `rm`, `mv`, `copy`, `get` and `put`.

**Cause.** fsspec's `expand_path` strips the slash before it matches.

**Fix.** Such a pattern is replaced by the directories that it matches.

**Test.** `python/tests/test_files_together.py`: `a_pattern_for_folders_leaves_files_alone`, `a_copy_of_a_pattern_for_folders_takes_no_other_file`.

**What the fix broke.** A model that tested it, and had not written it, found this. `rm("/runs/s[1]/")` deleted `/runs/s1`, since the pattern was expanded before the check for a name. A path that is a name now stays as it is, and is refused. Test: `a_folders_name_is_not_taken_for_a_pattern_for_other_folders`.
