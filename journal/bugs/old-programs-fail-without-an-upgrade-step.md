# Python programs of 0.2 failed without an upgrade step

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed, and what was done.** Four programs raised, each because of a fix.

| program | cause | end |
| --- | --- | --- |
| `get_file` with `compression` | a decompressor has no `size` | fixed |
| joblib's calls read a writable memmap whose file has no name | it cannot be shared, so it was refused | It travels as a read-only copy, so only a write fails. |
| `rm` inside a transaction | no failed block could undo it | meant, with a step in the changelog |
| a quotient from `query`, times a float | decimals keep their digits | meant, with a step in the changelog |

**Test.** `test_like_a_pool.py`: `joblibs_calls_write_to_the_memmap_that_they_are_passed`.
