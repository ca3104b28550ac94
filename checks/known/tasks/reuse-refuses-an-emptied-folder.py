"""A task writes /work/tmp/a, its reader lists that file in `deletes`, and a last task has /work as an input folder. The unchanged job runs
again with --reuse, and should be done. The last task fails, and calls the empty folder /work/tmp an earlier job's leftover.
Promise J36. In the control nothing is deleted.
"""

import os
import sys

from common import cluster, lines, run

make = {"argv": ["sh", "-c", "echo a > out"], "outputs": {"out": "/work/tmp/a"}}
copy = {"argv": ["cp", "in", "out"], "inputs": {"in": "/work/tmp/a"}, "outputs": {"out": "/work/b"}}
copy["deletes"] = [] if os.environ.get("CONTROL") else ["/work/tmp/a"]
report = {
    "argv": ["sh", "-c", "find work > out"],
    "inputs": {"work/": "/work"},
    "outputs": {"out": "/report"},
}
job = lines(
    [
        {"id": "make", "exec": make},
        {"id": "copy", "exec": copy, "after": ["make"]},
        {"id": "report", "exec": report, "after": ["copy"]},
    ]
)

with cluster("--workers=1", "--slots=4", "--partitions=4"):
    run("run", "-", input=job)
    again = run("run", "-", "--reuse", input=job, check=False)
    print(again.stdout)
    print(f"the unchanged job exits with {again.returncode} under --reuse")
    sys.exit(again.returncode != 0)
