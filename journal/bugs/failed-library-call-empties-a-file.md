# `to_csv` with a bad option replaced a good file by an empty one

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** `to_csv` or `to_parquet` raised just after opening, and the file was then empty. On a local disk, `to_csv` leaves the old file, and `to_parquet` empties it too.

**Cause.** pandas closes the file while it handles its error, and Arrow leaves it to its finalizer. Either saved it.

**Fix.** A file that a library has opened, and gives up in one of those ways before it has written a byte, replaces nothing.

**Test.** `python/tests/test_stopping.py`: `a_library_that_fails_before_it_writes_leaves_the_old_file`.

**What the fix broke.** A model that tested it, and had not written it, found this. A successful, empty write that was left to the finalizer kept the old file in silence. A finalizer is no sign of failure, so that half is undone: `to_parquet` with a bad option empties the file, as on a local disk. The same test covers it.
