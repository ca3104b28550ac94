# A deleted empty object became a folder

**Found by** a model that tested `e2210dd9`.

**How it showed.** 100 empty objects were deleted during `fs put --recursive`, which made 100 directories.

**Cause.** `object_store` drops the `/` of a marker's key, so an empty object that was not found was taken for a marker.

**Fix.** `Lister` keeps that `/`. No empty object is looked up any more, so the finder's script, which waits for those requests, no longer gets through its set-up.

**Test.** `test_a_listing_passes_only_for_what_it_is` in `test_requests.py`. It fails on a build of `e2210dd9`.
