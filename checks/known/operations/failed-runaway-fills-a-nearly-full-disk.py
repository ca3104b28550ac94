"""A function spawns without end on a store with 56 MiB above its reserve. Another user's file must still get through (J23).
The control has 376 MiB. It needs root.
"""

import os
import sys
import time

import tablestack
from rig import CONTROL, Cluster, give_up, small_disk, until, verdict

os.environ["TABLESTACK_PYTHON"] = sys.executable
small_disk("c", 1400 if CONTROL else 1080)
cluster = Cluster("c", "--stores=1", "--workers=1", "--slots=8", "--partitions=4", "--disk-reserve=1G")


def descend(padding):
    for _ in range(300):
        tablestack.current_task().spawn(descend, os.urandom(1000))


def is_refused():
    return cluster.run(
        "--timeout=5", "fs", "put", "--force", "-", "/other", input=b"x", check=False
    ).returncode


is_refused() and give_up("the disk is full from the start")
executor = tablestack.Client(cluster.access).executor(name="runaway")
executor.submit(descend, b"")
executor.flush()
until(
    lambda: is_refused() or cluster.rows("select id from tasks where state = 'failed' limit 1"), 60
) or give_up("it goes on")
# Checkpoints give the log's room back.
time.sleep(20)
refused = is_refused()
verdict(refused, f"a put of one byte exits with {refused}")
