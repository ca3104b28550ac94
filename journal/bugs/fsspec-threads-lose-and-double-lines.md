# Threads that shared an open file lost lines and doubled others

**How it showed.** Four threads appended 40,000 lines to one open file. Nothing raised, and the file had 45,506 lines, of which 35,179 differed. In other modes they got errors from deep inside.
Threads that read lines from one file got some twice.

**Cause.** Python's own binary files have a lock, and fsspec's have none. While one thread sent a block, the others wrote to the same buffer, sent it again, or had it replaced under them.

**Fix.** Each `read`, `readline`, `write` and `flush` holds the file's lock. A compressor is as safe as Python's own is.

**Test.** `python/tests/test_files_together.py`: `threads_that_share_a_file_lose_no_write_and_double_none` and `threads_that_share_a_file_read_each_line_once`.

**Cost.** One more call in Python for each of those, and a lock.
