# A transaction left out what its block wrote by URL, or through Arrow's threads

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** `to_csv("tablestack://...")` and `to_parquet(partition_cols=...)` inside `with files.transaction` replaced their files though the block then raised.

**Cause.** The transaction was kept on one instance of the file system, for one thread.

**Fix.** It is kept by the cluster's name and the thread. A thread of Arrow, Polars or Dask joins the transaction of the one thread that is inside such a library. If several are, the write is refused.
Zarr's threads look like those of any pool, so a write from one is refused while the transaction's thread is inside Zarr. Our first version let those join too, but such a pool may be the program's own, whose confirmed writes a failed block must not undo.
Our second refused Dask's, which then went on writing after the block had raised. They still do so if one of Dask's tasks raises. Zarr and Dask were tried once with a script, and Polars not at all.

**Test.** `python/tests/test_files_together.py`: `a_transaction_covers_every_way_to_its_cluster_and_no_other_cluster`, `a_transaction_takes_no_write_of_a_pool_for_its_own`.
