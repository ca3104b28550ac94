"""A function renames a subfolder of an output folder. The same job with reuse fails, saying that somebody has moved it. J36, C42. The control renames a file."""

import os
import sys

import tablestack
from common import cluster, rows

CONTROL = bool(os.environ.get("CONTROL"))
moved = "/out/sub/x" if CONTROL else "/out/sub"
with cluster("--workers=1", "--stores=1"), tablestack.Client() as client:
    for name in ("first", "second"):
        job = client.executor(name, reuse=name == "second")
        made = job.run(["sh", "-c", "mkdir -p o/sub; echo a > o/sub/x"], outputs={"o/": "/out"})
        job.options(after=[made]).submit(lambda: tablestack.current_task().rename(moved, moved + ".final"))
        state = job.wait().state
        assert name == "second" or state == "done"
    errors = rows("select error from tasks where state = 'failed'")
print(f"the same job with reuse is {state} {errors}")
sys.exit(int(state != "done"))
