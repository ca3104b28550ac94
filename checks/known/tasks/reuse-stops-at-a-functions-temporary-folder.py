"""A function writes a temporary folder, and its reader fails. The mended pipeline runs with `reuse=True`, and should replace that folder.
The function fails, since the folder is the failed job's. Promise J36. In the control only the file in the folder is temporary.
"""

import os
import sys

import tablestack
from common import cluster


def write():
    tablestack.current_task().write("/parts/a", b"a")


with cluster("--workers=1", "--slots=4", "--partitions=4"), tablestack.Client() as client:
    for command in ["false", "true"]:
        job = client.executor(command, reuse=command == "true")
        writer = job.options(temporary=["/parts/a" if os.environ.get("CONTROL") else "/parts"]).submit(write)
        job.options(after=[writer]).run([command], inputs={"in": "/parts/a"})
        state, error = job.wait().state, writer.exception()
        assert command == "true" or (state, error) == ("failed", None)
    print(f"the mended job is {state}: {error}")
    sys.exit(state != "done")
