"""A function makes a folder unless it exists, and a later one writes there. The unchanged job runs twice with `reuse=True`.
It should be done both times. Promise J36. The control uses `makedirs(exist_ok=True)`.
"""

import os
import sys

import fsspec
import tablestack
from common import cluster


def prepare(is_control):
    files = fsspec.filesystem("tablestack")
    if is_control:
        files.makedirs("/out", exist_ok=True)
    elif not files.exists("/out"):
        files.mkdir("/out")


def write():
    tablestack.current_task().write("/out/a", b"a")


with cluster("--workers=1", "--slots=1", "--partitions=2"), tablestack.Client() as client:
    for name in ["first", "second"]:
        job = client.executor(name, reuse=True)
        first = job.submit(prepare, bool(os.environ.get("CONTROL")))
        job.options(after=[first]).submit(write)
        state, error = job.wait().state, first.exception()
        assert name == "second" or state == "done"
    print(f"the second run is {state}: {error}")
    sys.exit(state != "done")
