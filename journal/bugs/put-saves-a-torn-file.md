# `put` saved a mixture of two versions of a local file

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** The source was rewritten during `put`, which succeeded.

**Cause.** Python never looked at the source again.

**Fix.** It reads through the command line's `SteadyFile`, which has moved into the client.

**Test.** `python/tests/test_files_together.py`: `a_put_of_a_file_that_changes_leaves_the_old_one`.

**Cost.** The source is read twice.
