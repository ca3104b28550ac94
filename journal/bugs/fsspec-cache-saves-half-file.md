# Under one of fsspec's caches, a block that raised saved half a file

**How it showed.** A `with` block on `simplecache::tablestack://…` or `filecache::…` raised, and half of a file replaced the good one.

**Cause.** Those caches write to a local file, and `put` it when it is closed, whatever has become of the block.

**Fix.** [`put`](../../python/package/tablestack/files.py) makes the same look at its callers as [`close` does](fsspec-failed-block-saves-half-file.md). If a cache calls it as a failed block is left, and nothing but fsspec and `contextlib` lies between, it saves nothing, and takes the half out of the cache.

**Test.** `python/tests/test_files.py`: `a_block_that_raises_leaves_the_old_file_also_under_a_cache`.

**Cost.** A walk over the stack for each `put`. If other code calls the cache's `close`, the file is still saved: that cannot be told from a report that is written about the failure.
