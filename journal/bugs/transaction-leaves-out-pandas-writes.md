# A transaction left out what its block wrote by URL, or through Arrow's threads

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** `to_csv("tablestack://...")` and `to_parquet(partition_cols=...)` inside `with files.transaction` replaced their files though the block then raised.

**Cause.** The transaction was kept on one instance of the file system, for one thread.

**Fix.** It is kept by the cluster's name and the thread. A thread that runs only libraries' code joins the transaction of the thread that is inside such a library. If several threads are, the write is refused. The program's own threads stay outside, as the manual says.

**Test.** `python/tests/test_files_together.py`: `a_transaction_covers_every_way_to_its_cluster_and_no_other_cluster`. Zarr was not tried.
