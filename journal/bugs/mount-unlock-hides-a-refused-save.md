# An unlock succeeded although its holder's changes had been refused

**How it showed.** Three processes on each of two mounts changed one file at once, under different ranges of a lock file. The mount cannot merge such changes, and
must say so. But `pwrite` and the unlock both succeeded for 114 increments, of which 58 were kept. Only `close` gave an error.

**Cause.** A machine's writers share a draft. Once one save of it was refused, it counted as having nothing to save, so every later unlock passed over it. Later locks did too,
and left their takers the old bytes.

**Fix.** A lock or an unlock that covers a refused draft fails with `ESTALE`, until the file is closed. The unlock still releases the lock.

**Test.** `mount::locking::no_lock_or_unlock_passes_over_a_refused_draft`.
