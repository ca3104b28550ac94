# An append took any file of the same inode for the one it had read

**Who found it.** A model that read the code and the manual, and had not written them.

**How it showed.** It was not seen. A restore from a backup, which gives out inodes again, would have to fall inside one `close`.

**Cause.** The transaction expected an inode, and not a version.

**Fix.** It uses `ExpectVersion`, as the mount does.

**Test.** None forces a restore. `an_append_goes_after_one_that_has_overtaken_it`, in `python/tests/test_files_together.py`, covers the new step.
