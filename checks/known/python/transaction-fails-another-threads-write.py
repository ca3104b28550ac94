# Two threads write a dataset each. One does so in a transaction, which the manual says the other is no part of.
# The control has no transaction.
import concurrent.futures
import contextlib
import threading

import lab
import pyarrow
import pyarrow.dataset
import tablestack


def test(it):
    it.up(workers=0)
    files, table = tablestack.Client().files, pyarrow.table({"k": [1, 2, 3], "v": [1, 2, 3]})
    begun, done = threading.Event(), threading.Event()

    def slow_batches():
        begun.set()
        done.wait(20)
        yield from table.to_batches()

    def other():
        begun.wait()
        try:
            pyarrow.dataset.write_dataset(
                table, "/other", filesystem=files, format="parquet", partitioning=["k"]
            )
        finally:
            done.set()

    with concurrent.futures.ThreadPoolExecutor() as pool:
        future = pool.submit(other)
        with contextlib.nullcontext() if lab.CONTROL else files.transaction:
            pyarrow.dataset.write_dataset(
                slow_batches(), "/own", schema=table.schema, filesystem=files, format="parquet"
            )
    return future.exception() is None, f"the thread without a transaction got {future.exception()!r}"


lab.main(test)
