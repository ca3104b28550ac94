# `close` in an installed package's context manager dropped its file without a word

**How it showed.** A context manager wrote a report of its block's failure, closed it, and suppressed the exception. Run from its folder, it [got an error](fsspec-close-in-exit-drops-file.md). Once it was installed, nothing was saved and nothing raised.

**Cause.** All code in `site-packages` was taken for a wrapper that only wants to be rid of its file.

**Fix.** Only the standard library and a few packages that are known by name are. To raise for all was tried: an error in pandas' `to_csv` then reached the program as an `OSError`.

**Test.** `python/tests/test_files_together.py`: `an_installed_package_that_closes_a_report_of_a_failing_block_is_told`.

**Cost.** Another library that closes a file after a failed block raises an `OSError`, with the first exception as its context.
