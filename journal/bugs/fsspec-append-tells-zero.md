# A file that was opened to append to said that it was empty

**How it showed.** `if file.tell() == 0: file.write(header)` wrote the header at every append.

**Cause.** fsspec counts only the bytes that are written through the open file.

**Fix.** `tell` adds the size that the file has when it is first asked. As on a local disk, others may still append first.

**Test.** `python/tests/test_files_together.py`: `a_file_that_is_appended_to_tells_its_position_from_its_start`.

**Cost.** One lookup, for a file of which `tell` is asked.
