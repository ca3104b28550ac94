# Writing from an unpacked input hung

**How it showed.** `clients/python-write-from-gzip-input-hangs.py`: `task.write(path, gzip.open(task.open(…)))` never ended.

**Cause.** Reading the source sent the worker a request in the middle of the file's bytes.

**Fix.** Any source but bytes or a plain local file is read to its end first. It need no longer be able to seek.

**Test.** `python/tests/test_isolation.py`: `a_file_is_written_from_what_unpacks_an_input`.

**Cost.** Such a source waits in memory, or over 64 MiB in a temporary file.
