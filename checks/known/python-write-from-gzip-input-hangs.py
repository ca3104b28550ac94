"""`task.write` takes "an open file that can seek". One that unpacks the task's own input must be written, or refused;
the task must not hang for ever. CONTROL=1 reads it into memory first."""

import concurrent.futures
import gzip
import os

import tablestack
from common import CONTROL, conclude


def unpack():
    task = tablestack.current_task()
    reads = gzip.open(task.open("/reads.gz"))
    task.write("/reads", reads.read() if CONTROL else reads)


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        data, executor = os.urandom(3 << 20), cluster.executor()
        cluster.files.pipe("/reads.gz", gzip.compress(data))
        future = executor.options(reads=["/reads.gz"]).submit(unpack)
        hangs = bool(concurrent.futures.wait([future], 40).not_done)
        executor.cancel()
        if hangs:
            return True, "unpacking 3 MiB is still running after 40 s, and holds its interpreter"
        error = future.exception()
        return not error and cluster.files.cat("/reads") != data, f"the task ended, with the error {error!r}"


if __name__ == "__main__":
    conclude(*main())
