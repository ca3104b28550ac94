# A lock on a moved file showed old bytes

**Found by** a model that tested the mount and had not written it.

**How it showed.** Another machine moved a file and changed it under its lock. The next lock here succeeded, and showed the old bytes.

**Cause.** The mount took the file for deleted, and its cache still had the old version.

**Fix.** Once a lock has failed to find the file, reads give `ESTALE`.

**Test.** `mount::inheriting::a_lock_on_a_moved_file_shows_no_old_bytes`.
