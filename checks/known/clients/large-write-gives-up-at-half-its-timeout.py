"""The stores are paused. One thread of a client begins to write a file of 100 kB, and some seconds later another does too.
The stores go on well within the second write's timeout. M6: a client says "unavailable" only after its whole timeout,
so the second write must succeed. The control leaves out the first write.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import tablestack
from common import CONTROL, pids, run

TIMEOUT, DATA = 30, bytes(100_000)


def test(folder):
    files, stores = tablestack.Client(timeout=TIMEOUT).files, pids(folder, "store").values()
    files.pipe_file("/out/small", b"x")

    def write(path):
        began = time.monotonic()
        try:
            files.pipe_file(path, DATA)
        except Exception as error:
            return f"{type(error).__name__} after {time.monotonic() - began:.1f} s"

    with ThreadPoolExecutor() as pool:
        [os.kill(it, signal.SIGSTOP) for it in stores]
        try:
            if not CONTROL:
                pool.submit(write, "/out/first")
            time.sleep(13)
            second = pool.submit(write, "/out/second")
            time.sleep(21)
        finally:
            [os.kill(it, signal.SIGCONT) for it in stores]
    is_right = second.result() is None and files.cat_file("/out/second") == DATA
    return (
        is_right,
        f"with a timeout of {TIMEOUT} s and 21 s of outage, the second write gave {second.result() or 'success'}",
    )


run(test, "--memory-limit", "1G", "--workers", "1", "--partitions", "4")
