# A block that raised saved half a file

**How it showed.** `clients/fsspec-failed-block-saves-half-file.py`: in text mode, with compression or by `fsspec.open`, a `with` block that raised
replaced the good file.

**Cause.** Wrappers only call `close`. That was mended already: `close` looks whether a block that has raised is being left. Two faults remained. That
look also dropped, silently, a file whose own block ended well inside another block's `__exit__`. And compressors do not close their file, so it was
saved by its finalizer, and a failure to save was only printed.

**Fix.** A file's own `__exit__` decides by its own exception. A compressed file closes the file under it. After a failed write, `close` raises.

**Test.** `python/tests/test_files.py`: `a_block_that_raises_leaves_the_old_file_whatever_wraps_it`. `python/tests/test_files_together.py`:
`closing_a_compressed_file_saves_it_or_raises`, `a_report_of_a_failing_block`.

**Cost.** None. A file that is never closed is still saved when it is collected, as Python's own are: `json.dump(x, files.open(…))` relies on that.
