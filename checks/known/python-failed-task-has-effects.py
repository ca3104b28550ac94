"""python.md: a function's effects do not happen at all if it raises. That must hold for a thread that it has left
behind, while the interpreter runs another job's task. CONTROL=1 runs no other task."""

import concurrent.futures
import time

import tablestack
from common import CONTROL, conclude


def publish():
    time.sleep(1)
    tablestack.current_task().write("/published", "from the failed task")
    tablestack.current_task().send("news", "it is published")


def fails():
    concurrent.futures.ThreadPoolExecutor().submit(publish)
    raise ValueError("the data are bad")


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        with cluster.executor() as first, cluster.executor() as second:
            assert isinstance(first.submit(fails).exception(60), ValueError)
            time.sleep(3) if CONTROL else second.submit(time.sleep, 3).result(60)
        time.sleep(1)
        written, senders = (
            cluster.files.exists("/published"),
            [it.sender for it in cluster.mailbox("news").peek().letters],
        )
        return bool(
            written or senders
        ), f"the failed task's file exists: {written}; its message came from: {senders}"


if __name__ == "__main__":
    conclude(*main())
