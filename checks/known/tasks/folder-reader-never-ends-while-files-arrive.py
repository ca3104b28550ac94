"""A 2 s task whose input folder gets a file each second never ends. 6d08757f says "Added files make no difference". C42. The control adds the files elsewhere."""

import os
import sys
import time

from common import cluster, rows, run

CONTROL = bool(os.environ.get("CONTROL"))
with cluster("--workers=1", "--stores=1"):
    run("fs", "put", "-", "/in/0", input="x")
    run("exec", "--name=j", "--no-wait", "--input=i/=/in", "--output=o=/out", "sh", "-c", "sleep 2; ls i > o")
    for n in range(1, 26):
        run("fs", "put", "-", f"/{'other' if CONTROL else 'in'}/{n}", input="x"), time.sleep(1)
    task = rows("select state, attempts from tasks")[0]
print("after 25 s the task is", task)
sys.exit(int(task["state"] != "done"))
