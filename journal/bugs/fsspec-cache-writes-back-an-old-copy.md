# `r+` under a cache undid later saves

**How it showed.** The manual said so: `r+` and `a+` under `simplecache::` began from the cached copy, however old, and saved it over the cluster's file.

**Cause.** fsspec fetches a file only if the cache has no copy.

**Fix.** These modes drop the copy first, unless it holds writes that are yet to be saved.

**Test.** `python/tests/test_caches.py`: `an_update_keeps_what_was_saved_after_the_file_was_cached`.
