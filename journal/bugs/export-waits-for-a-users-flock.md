# An export waited for a user's lock

**Found by** a model that tested `e2210dd9`.

**How it showed.** `flock FOLDER tablestack exec …` never ended.

**Cause.** An export locked the folder for its last step.

**Fix.** The lock is gone. An export revokes the draft of any other before it looks at the file, so the lock added nothing. The test of that held exports by the lock, and now holds the `rename` itself.

**Test.** `test_a_users_lock_on_the_folder_holds_up_no_export` in `test_disks.py`. It fails on a build of `e2210dd9`.
