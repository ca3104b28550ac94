# Text got no byte-order mark, or a second one

**How it showed.** Text that was written as `utf-16` or `utf-32` had no mark, so Python refused to read it back. Each append as `utf-8-sig` put a mark into the middle of the file, where it became part of a value.
It was the same by `files.open`, `fsspec.open` and pandas. And in a transaction, an append's `tell` did not count what that had written before, so a header came twice.

**Cause.** Python's `TextIOWrapper` asks for its position only if its file is seekable, and one that is being written is not.

**Fix.** The file says that it is, but only to the constructor of such a wrapper, which it knows by its caller's code. If it told everybody so, libraries that now stream would go back to change a header, and fail.
`tell` counts a transaction's earlier parts, and for a compressed append the size that is stored.

**Test.** `python/tests/test_files_together.py`: `text_has_one_byte_order_mark_at_its_start`, `an_append_counts_what_its_transaction_has_written`.

**Cost.** One lookup when a file is opened to append text. A text file that is being written says that it is seekable, and its `tell` works, but `seek` still raises.
As on a local disk, two that append to a missing file at once both write a mark, and so does each append through Python's own `gzip`, which `fsspec.open` uses.
