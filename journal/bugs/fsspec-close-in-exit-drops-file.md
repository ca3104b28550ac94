# `close` in a context manager dropped its file without a word

**How it showed.** In an attack on [the fix for half files](fsspec-failed-block-saves-half-file.md): a context manager wrote a report of its block's
failure and closed it. `close` returned, and nothing was saved.

**Cause.** Wrappers only call `close`, so a `close` that comes from the end of a failed block discards. That cannot be told from one that means to
save.

**Fix.** If the program's own code is on the way, `close` raises. Text and compressed files now know their own block, so `with file:` saves there. A
file whose encoding is refused no longer replaces the old one with an empty one.

**Test.** `python/tests/test_files_together.py`: `a_report_of_a_failing_block_is_saved_or_refused`, `a_file_that_is_given_up`.

**Cost.** A program's own wrapper that closes a file after a failed block gets an `OSError`, with the first exception as its context.

**Later.** Code in any installed package counted as a library's, and [now does not](fsspec-installed-code-drops-file.md).
