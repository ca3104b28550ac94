# A function listed another directory than it had watched

**Who found it.** A model that tested the core and had not written it.

**How it showed.** A directory's parent was swapped while the worker was paused, and swapped back. A function was done with one directory's file and the other's listing.

**Cause.** The worker resolved the path twice, once for the watch and once for the listing.

**Fix.** It lists the inode that the watch has returned.

**Test.** `test_a_listing_is_that_of_the_watched_directory`.
