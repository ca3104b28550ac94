"""A job without `--reuse` writes /x, and its reader waits. A second job, with `reuse=True`, replaces /x by a program, and a third by a
function. The first job's reader must then fail, or read its own job's text. It is done, with the third job's text.
Promise J36. In the control, a program makes the second replacement.
"""

import os
import sys

import tablestack
from common import cluster


def write(text):
    tablestack.current_task().write("/x", text)


def program(job, text):
    return job.run(["sh", "-c", f"printf {text} > out"], outputs={"out": "/x"})


with cluster("--workers=1", "--slots=4", "--partitions=4"), tablestack.Client() as client:
    first = client.executor("first")
    writer = program(first, "first")
    writer.result()
    with client.executor("second", reuse=True) as job:
        program(job, "second").result()
    with client.executor("third", reuse=True) as job:
        (program(job, "third") if os.environ.get("CONTROL") else job.submit(write, b"third")).result()
    reader = first.options(after=[writer]).run(
        ["cp", "in", "out"], inputs={"in": "/x"}, outputs={"out": "/copy"}
    )
    error = reader.exception()
    copy = None if error else client.files.cat_file("/copy")
    print(f"the first job's reader {f'fails: {error}' if error else f'is done, with {copy}'}")
    sys.exit(copy not in (None, b"first"))
