# A mount's second try at a save ended no watch

**Who found it.** A model that read the mount's code. Nobody has seen it on a mount.

**How it showed.** A write that names its directory left the watch on that directory standing. So a temporary folder could be deleted with a file that a user had just changed.

**Cause.** Such a write never passes the directories above it.

**Fix.** It also follows its path, and ends the watches on the way if that still leads to its directory.

**Test.** `watches::a_write_that_names_its_directory_ends_a_watch_too`.

**Cost.** Such a save needs the rows of its path. It needs format 13. If a directory above the folder has moved too, the watch still stands.
