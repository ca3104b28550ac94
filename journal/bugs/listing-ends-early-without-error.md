# A listing ended early when its directory was swapped

**How it showed.** `names/listing-ends-early-without-error`: a slow `fs ls` showed 4,096 of 20,000 names and exited with 0, though each path existed
throughout.

**Cause.** Pages are read by inode, and a directory whose names have been freed answered as an empty one.

**Fix.** A page from the directory's maker says whether it is gone. The maker is the first to free its names, so a listing by path asks it after the
last page, unless that page came from it, and fails if so. A directory that was only moved is listed to its end. fsspec's `ls` begins again.

**Test.** `crates/cli/tests/cluster/output.rs`: `a_listing_is_whole_or_fails_when_its_directory_is_swapped`.

**Cost.** One more field in the answer to `List`. One more read for a directory that is spread, or has names on loan.
