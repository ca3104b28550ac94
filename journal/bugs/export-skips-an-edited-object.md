# An export skipped an edited object

**Found by** a model that tested `e2210dd9`.

**How it showed.** A tool changed the object and kept its size and metadata. The job ran again, and the edit stayed.

**Cause.** The tag was the hash of the bytes, so it passed for them.

**Fix.** The tag names one copy, so only a later attempt of the same export skips the upload. A program that runs again now uploads again.

**Test.** `test_an_export_replaces_an_edit_that_has_kept_the_metadata` in `test_requests.py`. It fails on a build of `e2210dd9`.
