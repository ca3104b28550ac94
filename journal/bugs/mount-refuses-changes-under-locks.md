# Changes under some `fcntl` locks were not merged

**Found by** a model that tested the mount and had not written it.

**How it showed.** A change under a lock of the whole file got `ESTALE` after another machine's `>>`. So did changes under different ranges of a separate lock file; in an earlier run, 38 of 348 such failures had taken effect.

**Cause.** Only a write within one lock on a part of the same file counted as a patch.

**Fix.** Locks of the whole file and adjacent locks count. So does a range of another file, if the version to be patched was saved under a lock too.

**Test.** `mount::standing`: `changes_under_whole_and_adjacent_locks_are_merged` and `changes_under_ranges_of_a_lock_file_are_merged`.
