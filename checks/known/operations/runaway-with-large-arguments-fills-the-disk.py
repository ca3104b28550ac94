"""A function spawns without end, and gives each child 1 MB. Other jobs must go on (J23).
The control gives each 1 kB, on a disk with only 56 MiB above its reserve. It needs root.
"""

import os
import subprocess
import sys
import time

import tablestack
from rig import CONTROL, Cluster, give_up, small_disk, until, verdict

os.environ["TABLESTACK_PYTHON"] = sys.executable
small_disk("c", 1080 if CONTROL else 1400)
cluster = Cluster("c", "--stores=1", "--workers=1", "--slots=8", "--partitions=4", "--disk-reserve=1G")


def descend(padding):
    for _ in range(300 if CONTROL else 4):
        tablestack.current_task().spawn(descend, os.urandom(1000 if CONTROL else 10**6))


def stops_others():
    other = cluster.spawn("exec", "true", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(lambda: other.poll() is not None, 25)
    return other.poll() != 0


stops_others() and give_up("the disk is full from the start")
executor = tablestack.Client(cluster.access).executor(name="runaway")
executor.submit(descend, b"")
executor.flush()
has_failed = "select id from tasks where state = 'failed' limit 1"
until(lambda: stops_others() or cluster.rows(has_failed), 80, 2) or give_up("it goes on")
# Checkpoints give the log's room back.
time.sleep(10)
is_stopped = stops_others()
verdict(is_stopped, f"another job {'does not run' if is_stopped else 'runs'}")
