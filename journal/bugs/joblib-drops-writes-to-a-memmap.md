# joblib's calls filled a copy of a memmap

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** `Parallel` returned with no error, and the array was all zeros.

**Cause.** A memmap was pickled as its data.

**Fix.** A writable memmap, or a view of one, travels by its file's name. The call fails unless the worker has the same kernel and the same file, since two machines would overwrite each other's pages.

**Test.** `python/tests/test_like_a_pool.py`: `joblibs_calls_write_to_the_memmap_that_they_are_passed`.

**Cost.** A memmap that is only read must be opened with `mode="r"` to reach other machines.
