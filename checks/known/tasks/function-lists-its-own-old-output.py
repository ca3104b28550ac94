"""A program writes /out/part, and a function after it counts the names in /out and writes the number to /out/count. The unchanged pipeline
runs again with `reuse=True`. The function must count 1 again, or fail. It counts its own old output too.
Promises J86 and J36. In the control the number is written outside the folder.
"""

import os
import sys

import tablestack
from common import cluster
from tablestack.files import FileSystem


def count(path):
    names = len(FileSystem().ls("/out"))
    tablestack.current_task().write(path, str(names))
    return names


with cluster("--workers=1", "--slots=4", "--partitions=4"), tablestack.Client() as client:
    counts = []
    for name in ["first", "second"]:
        job = client.executor(name, reuse=name == "second")
        part = job.run(["touch", "out"], outputs={"out": "/out/part"})
        future = job.options(after=[part]).submit(
            count, "/count" if os.environ.get("CONTROL") else "/out/count"
        )
        counts.append(future.exception() or future.result())
        assert job.wait().state == "done" or name == "second"
    print(f"a fresh run counts {counts[0]}, and the unchanged run with reuse gives {counts[1]}")
    sys.exit(isinstance(counts[1], int) and counts[1] != counts[0])
