"""A function globs /parts/*/out. Part 3 is dropped, and with reuse the merge is done with part 3 in it. J36. The control has the parts directly in /parts."""

import os
import sys

import tablestack
from common import cluster

CONTROL = bool(os.environ.get("CONTROL"))


def merge():
    import fsspec

    files = fsspec.filesystem("tablestack")
    return b"".join(files.cat_file(path) for path in sorted(files.find("/parts"))).decode()


with cluster("--workers=1", "--stores=1"), tablestack.Client() as client:
    for name, numbers in [("first", (1, 2, 3)), ("second", (1, 2))]:
        job = client.executor(name, reuse=name == "second")
        parts = [
            job.run(
                ["sh", "-c", f"printf {n} > o"], outputs={"o": f"/parts/{n}" + ("" if CONTROL else "/out")}
            )
            for n in numbers
        ]
        merged = job.options(after=parts).submit(merge)
        state = job.wait().state
        result = merged.result() if state == "done" else None
        assert name == "second" or result == "123"
print(f"without part 3 the job is {state}, and the merge gives {result!r}")
sys.exit(int(result not in (None, "12")))
