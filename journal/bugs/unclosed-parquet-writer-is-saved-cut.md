# A `ParquetWriter` that was left open was saved without its footer

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** The program exited with 0, and the file could not be read. A local one is whole.

**Cause.** At a program's end, wrappers are closed before their files. They are found through the collector, which cannot see what compiled code holds.

**Fix.** A `ParquetWriter` is matched to its file by its path. If any other holder writes after the file was saved at the end, the program exits with 120. Comparing reference counts with what the collector sees was rejected untried, since a running function's variables are unseen too.

**Test.** `python/tests/test_stopping.py`: `a_parquet_writer_that_is_left_open_finishes_its_file`.
