# The mount said that a file was missing, which had only been moved

**How it showed.** In a comparison with a local disk. A process stood in `outer/inner`, another machine moved `inner` away, and this one removed `outer`. The files in `inner` then gave `ENOENT`,
so `test -e` denied them and `rm -f` passed over them. A writer's `close` gave `ENOENT` too. The manual says `ESTALE`.

**Cause.** A path that led through a directory which had been removed here counted as one to nothing.

**Fix.** It is stale. For a name in the removed directory itself, Linux says `ENOENT` without asking.

**Test.** `mount::what_was_moved_out_of_a_removed_directory_is_not_said_to_be_missing`.

**Cost.** None.
