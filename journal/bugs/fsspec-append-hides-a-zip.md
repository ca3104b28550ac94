# An append to a zip archive hid all that it held

**How it showed.** After `files.open(path, "a", compression="zip")`, a read gave only the appended bytes. Nothing raised.

**Cause.** An append puts a new compressed stream after the old. Readers of gzip, bz2 and xz go through them all, but that of zip looks only at the last.

**Fix.** That append is refused when it is opened.

**Test.** `python/tests/test_files_together.py`: `no_append_hides_what_an_archive_holds`.

**Cost.** None.
