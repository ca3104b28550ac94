#!/usr/bin/env python3
"""A recursive function lacks its base case, so tasks spawn without end. "A runaway task fails alone" (J23): another user's small
job and file must still get through. CONTROL=1 ends the recursion after one level."""

import os
import shutil
import subprocess
import sys

import tablestack
from rig import CONTROL, ROOT, Cluster, clean_up, say, small_disk, until

os.environ["TABLESTACK_PYTHON"] = sys.executable
small_disk(ROOT / "c", int(os.environ.get("DISK", 1400)))
cluster = Cluster("c", stores=1, workers=1, reserve="1G")
executor = tablestack.Client(cluster.access).executor(name="runaway")


def descend(depth, padding):
    for _ in range(300 if depth != 1 else 0):
        tablestack.current_task().spawn(descend, depth - 1, os.urandom(1000))


executor.submit(descend, 2 if CONTROL else -1, b""), executor.flush()


def is_stopped():
    probe = cluster.spawn("exec", "--", "true", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    has_ended = until(lambda: probe.poll() is not None, 25)
    probe.kill()
    say(
        probe.wait(),
        probe.stderr.read().decode().strip()[-300:],
        shutil.disk_usage(ROOT / "c").free >> 20,
        "MiB are free",
    )
    return not has_ended or probe.returncode != 0


stopped = until(is_stopped, 10 if CONTROL else 80, 5)
cluster.running("store") or say((cluster.folder / "store-1.log").read_text()[-1500:])
put = cluster.tell("--timeout=5", "fs", "put", "-", "/other", input=b"x")
say(
    f"another job {'does not run in 25 s' if stopped else 'runs'}, and a put of one byte exits with {put.returncode}"
)
clean_up()
os._exit(1 if stopped else 0)
