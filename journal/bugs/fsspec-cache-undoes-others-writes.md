# Under one of fsspec's caches, writes undid others, or were never sent

**How it showed.** Through `simplecache::` or `filecache::`, in five ways, none of which raised.

- An append replaced the file with the cache's old copy and the new bytes, so others' appends were lost.
- `xb`, and `simplecache`'s `pipe_file(mode="create")`, replaced a file that was not in the cache.
- A file from the cache's `open(…, "w", compression="gzip")` never reached the cluster.
- `fsspec.open_files` ignored the compression and the encoding.
- `filecache` saved the files of a transaction that failed, and `simplecache` went on serving them. Both ignored `autocommit=False`.

**Cause.** All of that is fsspec's. It `put`s a local copy whole, without the mode, when that is closed, and a compressor does not close it.

**Fix.** Over our file system, [appends and such compressed files go past the cache](../../python/package/tablestack/caches.py) and drop its copy, and the `put` of a new file may only create. Files that are opened together are opened each as it would be alone, and a transaction commits or discards each of its own.

**Test.** `python/tests/test_caches.py`: `an_append_undoes_no_other`, `to_create_replaces_nothing`, `a_compressed_file_is_saved`, `files_that_are_opened_together_keep_their_compression_and_encoding`
and `a_transaction_that_fails_saves_nothing_and_leaves_nothing_in_the_cache`.

**Cost.** The package patches four more methods of fsspec's. An append is no longer a local file, and the next read fetches the whole again. In a cache's own transaction, or with `autocommit=False`, such files are refused. What `open_files` has written now stays in the cache.
