"""A function's files and mail take effect once. If it uses `current_task()` in a forked child (multiprocessing's
default before 3.14), that must work or raise. CONTROL=1 uses threads."""

import multiprocessing
import threading
import time

import tablestack
from common import CONTROL, conclude


def in_children(work, count):
    start = threading.Thread if CONTROL else multiprocessing.get_context("fork").Process
    children = [start(target=work, args=(number,)) for number in range(count)]
    [child.start() for child in children], [child.join() for child in children]
    assert not any(getattr(child, "exitcode", 0) for child in children), "a child was refused"


def write_parts():
    in_children(lambda number: tablestack.current_task().write(f"/parts/{number}", "result"), 4)


def send_once():
    tablestack.current_task().send("bills", "charge 100")
    in_children(lambda _: tablestack.current_task().read("/input"), 1)


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        cluster.files.pipe("/input", b"x")
        with cluster.executor() as executor:
            wrote = executor.submit(write_parts).exception(60) is None
            sent = executor.options(reads=["/input"]).submit(send_once).exception(60) is None
        time.sleep(1)
        parts, letters = len(cluster.files.find("/parts")), len(cluster.mailbox("bills").peek().letters)
        return (parts, letters) != (4 * wrote, sent), (
            f"the task that wrote 4 files (done: {wrote}) left {parts}; the one that sent 1 message (done: {sent}) delivered {letters}"
        )


if __name__ == "__main__":
    conclude(*main())
