# Scripts wrote after their lock had passed on

**Found by** a model that tested the mount and had not written it.

**How it showed.** After `exec 9> lock; flock 9`, or in `( flock 9; job & ) 9> lock`, a script updated a ledger though its mount had been paused and another machine had held the lock. That machine's line was lost.

**Cause.** The mount found the holder by the path of its descriptor, which ends in ` (deleted)` once the lock file has a newer version. And it fenced only that process's descendants.

**Fix.** Descriptors are matched by device and inode. Whoever has a descriptor of the locked file that no `open` of its own explains acts under the lock.

**Test.** `mount::inheriting`: `an_expired_lock_stops_a_shell_whose_lock_file_has_a_newer_version` and `an_expired_lock_stops_a_background_job`.
