"""A Python pipeline has a program write /a, waits for its result, and has a second program copy /a. The writer is edited to make /b,
and the pipeline runs again with `reuse=True`. The second program still names /a, which a fresh run would lack, so it must fail.
It is done, with the old text. Promise J36. In the control, the reader names the writer in `after`.
"""

import os
import sys

import tablestack
from common import cluster

with cluster("--workers=1", "--slots=4", "--partitions=4"), tablestack.Client() as client:
    for text, path in [("old", "/a"), ("new", "/b")]:
        job = client.executor(text, reuse=True)
        writer = job.run(["sh", "-c", f"echo {text} > out"], outputs={"out": path})
        writer.result()
        after = [writer] if os.environ.get("CONTROL") else []
        reader = job.options(after=after).run(
            ["cp", "in", "out"], inputs={"in": "/a"}, outputs={"out": "/copy"}
        )
        error = reader.exception()
        assert job.wait().state == "done" or text == "new"
    copy = client.files.cat_file("/copy")
    print(f"without the writer of /a, its reader {f'fails: {error}' if error else f'is done, with {copy}'}")
    sys.exit(not error)
