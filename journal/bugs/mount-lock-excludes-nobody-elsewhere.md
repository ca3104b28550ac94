# A lock excluded nobody on another machine

**How it showed.** Two machines kept about half of 400 updates under `flock`, and a `SELECT` destroyed an SQLite database (`mount-select-destroys-sqlite-database.py`).

**Cause.** Each mount kept its locks to itself.

**Fix.** [Locks are rows under a lease](../mount-locks.md).

**Test.** All of `mount::locking`.

**Cost.** Two round trips for a lock, and one for an unlock.
