# A truncated listing passed for whole

**Found by** a model that tested `e2210dd9`.

**How it showed.** With a server that has only the first ListObjects, 1,000 of 1,200 objects were copied or read, without an error.

**Cause.** `object_store` looks only for a continuation token.

**Fix.** `Lister` in `requests.rs` sees each page first, and refuses one that is truncated without a token.

**Test.** `test_a_listing_passes_only_for_what_it_is` in `test_requests.py`. It fails on a build of `e2210dd9`.
