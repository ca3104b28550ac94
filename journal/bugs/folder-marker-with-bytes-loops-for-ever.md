# A folder marker with bytes made a task begin again for ever

**Found by** a model that tested `e2210dd9`.

**How it showed.** The task said twice a second that `sub` had changed.

**Cause.** The listing's name was not the key, and the 404 counted as a change.

**Fix.** A key that ends in `/` is a folder. A key that begins with `/`, or has a character that the listing cannot show, fails the task.

**Test.** `test_a_listing_passes_only_for_what_it_is` in `test_requests.py`. It fails on a build of `e2210dd9`.
