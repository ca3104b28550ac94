# The first `stat` dated a directory too early

**Found by** a model that tested `e2210dd9`.

**How it showed.** `make` called a report up to date after one of its folder's samples had been deleted.

**Cause.** Without a record, a directory had the time of its newest entry, which misses deletions.

**Fix.** It has the present, as after any other change.

**Test.** `mount::ordering::the_first_look_at_a_directory_misses_no_deletion`. It fails with the binary of `e2210dd9`.

**Cost.** `make` builds once more from a folder that no mount has seen. A mount that may not write keeps no record, so for it that holds at each start.
