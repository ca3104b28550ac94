# A `get` that failed destroyed the good local file

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** It met `ESTALE` in mid-download, and left 8 MiB of 48.

**Cause.** Python had fsspec's own `get_file`, which truncates the target first.

**Fix.** The command line's code has moved into the client, and Python uses it: the copy is written beside the target, synced and renamed.

**Test.** `python/tests/test_files_together.py`: `a_get_that_fails_leaves_the_local_file`.

**Cost.** Two syncs for each file, and the target's folder must be writable.

**What the fix broke.** A model that tested it, and had not written it, found this. A `NamedTemporaryFile` that was open read nothing after `get`, and `compression=` raised. A file that is open here, or has several names, is now overwritten after the whole download. Test: `a_get_reaches_whoever_holds_the_local_file`.
