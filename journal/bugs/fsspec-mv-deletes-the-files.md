# fsspec's `mv` deleted files

**How it showed.** `clients/fsspec-mv-deletes-the-files.py`: `mv("/day/", "/archive")` deleted files that others saved meanwhile, and a move onto
itself deleted all.

**Cause.** With a trailing slash, a pattern or a list, `mv` copied and then deleted. An earlier fix refused overlaps and deleted only the names that
it had copied, but a version saved between the copy and the deletion was still lost.

**Fix.** `mv` only renames. A directory goes whole unless it must be merged with another, and is then removed only if it is empty. The renames of one
call share a transaction, 1,000 at a time, and so do the deletions of one `rm`. A listed source that is missing is an error, also in `copy`.

**Test.** `python/tests/test_files_together.py`: `a_move_loses_nothing_that_is_saved_meanwhile` saves a new version after each look that `mv` takes;
`moves_and_removals_of_several_names`. `test_files.py`: `a_move_onto_its_own_source`.

**Cost.** A directory in a list now keeps its shape at the target, where fsspec's copy would flatten it. A move of over 1,000 separate names is
several transactions.
