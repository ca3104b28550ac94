# A transaction failed another thread's `write_dataset`

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** Two threads wrote a dataset each with Arrow, one of them in a transaction. The other got "a transaction cannot cover this library's threads".

**Cause.** Arrow's own threads looked for the one thread that was in a call of Arrow, and found two.

**Fix.** Arrow wraps the file system in a new handler for each call. Its thread acts for the caller that holds the same handler. Two calls of Dask, or two that share one `PyFileSystem`, still get the error.

**Test.** `test_files_together.py`: `arrows_threads_tell_a_transactions_call_from_another_threads`.
