# Under one of fsspec's caches, a block that raised saved half a file

**How it showed.** A `with` block on `simplecache::tablestack://…` or `filecache::…` raised, and half of a file replaced the good one.
After a first fix it still did if other code closed the file, as pandas does when `to_csv` fails halfway, or in a transaction of the cache's. And `fsspec.open_files` published what had been flushed of each file before the whole.

**Cause.** Those caches write to a local file, and `put` it when it is closed, whatever has become of the block.

**Fix.** At first `put` looked at its callers, but it cannot tell a wrapper's `close` from a report that is written about the failure: that takes knowing when the file was opened.
So the package [patches the caches' file](../../python/package/tablestack/caches.py), where it lies over our file system. It decides [as our own does](fsspec-close-in-exit-drops-file.md), and what is not saved leaves the cache.

**Test.** `python/tests/test_files.py`: `a_block_that_raises_leaves_the_old_file_also_under_a_cache`. `python/tests/test_caches.py`: `a_library_that_fails_halfway_saves_nothing`, `a_close_of_ones_own_after_a_failed_block_is_refused`,
`a_transaction_leaves_out_the_file_whose_block_has_failed` and `files_that_are_opened_together_appear_only_whole`.

**Cost.** The package patches two more methods of fsspec's. A `close` of the program's own after a failed block now raises under a cache too.
