# A function saved an empty file in the place of its source

**How it showed.** `current_task().write(path, source)` made an empty file, and the task was done, if `source` was an open file in `/proc/sys`, or `None`.

**Cause.** The size of a local file was found by seeking to its end, where such a file says 0. And `io.BytesIO` takes `None` for no bytes.

**Fix.** A local file that takes no room on a disk is read to its end first, as a pipe is. `None` is a `TypeError`.

**Test.** `python/tests/test_isolation.py`: `a_file_is_not_written_empty_from_a_source_that_tells_no_size`.

**Cost.** A file that is all holes is copied once more.
