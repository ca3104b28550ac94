# A text or compressed file that was never closed could be saved without its end

**How it showed.** An object in a cycle of references held a file that was open for text, or with compression. When Python collected it, the file replaced the old one without its last 8 KiB of text, or
as a broken archive. Nothing was printed.

**Cause.** In a cycle, Python calls finalizers in any order. That of the file came first and saved it. Its wrappers then found it closed, and dropped what they held.

**Fix.** A text wrapper keeps nothing back, and a file's finalizer first closes its compressor.

**Test.** `python/tests/test_files_together.py`: `a_file_that_is_collected_with_a_cycle_is_saved_whole`.

**Cost.** Each `write` of text is a call in Python, where 8 KiB used to be gathered in C.
