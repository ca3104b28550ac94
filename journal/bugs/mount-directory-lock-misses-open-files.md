# A lock on a directory did not cover open files

**Found by** a model that read the code and the journal.

**How it showed.** A process that had a file open before it locked the directory read old bytes, beside another machine's holder.

**Cause.** Linux never tells a mount of a lock on a directory, and only a lookup made the mount look for one.

**Fix.** A read of a file that is open for reading and writing does so too. What a holder does outside the mount cannot be covered: the mount gets no request in which to make it wait.

**Test.** `mount::inheriting::a_lock_on_a_directory_covers_a_file_that_is_open_already`.

**Cost.** While any directory is open, such a read looks into `/proc`.
