# A team's directory failed the save of a moved file

**Found by** a model that tested `e2210dd9`.

**How it showed.** Once any team had a directory, a submitter's mount could not follow an open file to another top-level folder, and its bytes stayed in `--scratch`.

**Cause.** The search lists directories by number, and ended at the first for which it had no ticket.

**Fix.** A directory that the mount knows gets a new ticket by its path. One that gets none is passed over, and listed if the search comes to it again from above.

**Test.** `mount::teams::an_open_file_is_followed_to_its_new_place_beside_a_closed_directory`. It fails on a build from before the fix.
