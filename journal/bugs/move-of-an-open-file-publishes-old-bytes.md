# A move of a file that was still open published its old bytes

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** `mv(draft, final)` inside the block that wrote `draft` moved the earlier `draft`, and the new bytes then appeared under the old name.

**Cause.** A file gets its name only at `close`.

**Fix.** `mv`, `rm` and `rmdir` raise `EBUSY` for a file that the same thread is writing, and for a directory above it. At first any thread's file counted, which would have refused the rotation of a log that other threads append to.

**Test.** `python/tests/test_files_together.py`: `a_file_is_moved_only_once_it_is_closed`.
