# `mv` of a dictionary's keys left the directories behind

**How it showed.** `files.mv(names.keys(), "/to/")` moved the files among them, passed over the directories, and raised nothing.

**Cause.** What was neither a list nor a tuple was judged by its text, whose brackets made it a pattern.

**Fix.** Whatever is not a path is a list, as it is for a copy.

**Test.** `python/tests/test_files_together.py`: `a_move_takes_any_collection_for_a_list`.

**Cost.** None.
