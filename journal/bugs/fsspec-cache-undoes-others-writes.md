# Under one of fsspec's caches, writes undid others, or were never sent

**How it showed.** Through `simplecache::` or `filecache::`, in three ways, none of which raised.

- An append replaced the file with the cache's old copy and the new bytes, so others' appends were lost.
- `xb`, and `simplecache`'s `pipe_file(mode="create")`, replaced a file that was not in the cache.
- A file from the cache's `open(…, "w", compression="gzip")` never reached the cluster.

**Cause.** All of that is fsspec's. It `put`s a local copy whole, without the mode, when that is closed, and a compressor does not close it.

**Fix.** Over our file system, [appends and such compressed files go past the cache](../../python/package/tablestack/caches.py) and drop its copy, and the `put` of a new file may only create.

**Test.** `python/tests/test_caches.py`: `an_append_undoes_no_other`, `to_create_replaces_nothing` and `a_compressed_file_is_saved`.

**Cost.** The package patches two more methods of fsspec's. An append is no longer a local file, and the next read fetches the whole again. In a cache's own transaction, which only `put`s, such files are refused.
