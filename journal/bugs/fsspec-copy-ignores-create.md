# fsspec's `copy` overwrote a file that it was told only to create

**How it showed.** `files.copy(source, target, mode="create")` replaced the target, and raised nothing. `put` and `pipe` refuse that.

**Cause.** `cp_file` dropped its options.

**Fix.** It takes `mode` as `put_file` does.

**Test.** `python/tests/test_files_together.py`: `a_copy_that_is_to_create_replaces_nothing`.

**Cost.** None.
