# A function's `write` saved a short file

**How it showed.** Found by reading. A task was `done` with an empty file after `write(path, None)`, and after `write(path, open("/proc/self/cmdline", "rb"))`. From a pipe that does not block, it saved only what had come so far.

**Cause.** `BytesIO(None)` is empty, the files in `/proc` claim a size of 0, and `copyfileobj` takes the `None` of a source that would block for its end.

**Fix.** `None` and a source that would block raise. A file that takes no room on a disk is read to its end.

**Test.** `python/tests/test_isolation.py`: `a_write_saves_all_of_its_source_or_raises`, `a_file_is_not_written_empty_from_a_source_that_tells_no_size`.

**Cost.** A source that wraps a file, as `NamedTemporaryFile` does, is copied once more. So is a file that is all holes.
