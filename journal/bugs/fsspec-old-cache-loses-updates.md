# Under a cache of an older fsspec, `r+` and `a+` lost data

**How it showed.** With fsspec 2024.12, the oldest that the package allows, through `simplecache::` or `filecache::`. What `r+` wrote never reached the cluster, and `a+` replaced the file with only the new bytes. Neither raised.
With the newest too, `fsspec.open_files` lost what `r+` wrote, and a cache's transaction left such a file out.

**Cause.** It is fsspec's: `r+` opens the local copy as a plain file, and `a+` does not fetch one. Over its memory file system 2026.1 still does both, and 2026.2 neither.

**Fix.** Over our file system, a cache of an fsspec before 2026.2 refuses those modes. To raise the minimum instead would shut out everybody whose other libraries pin an older one.
With a later one, `r+` counts as [a write](fsspec-cache-undoes-others-writes.md), and no longer as a read.

**Test.** `python/tests/test_caches.py`: `an_update_is_refused_under_an_fsspec_that_would_lose_it`, which pretends an old version. It was also run with a real 2024.12. And `an_update_is_saved_whole_or_refused`.

**Cost.** Those modes need fsspec 2026.2. `r+` is refused in a cache's own transaction, and with `autocommit=False`.
