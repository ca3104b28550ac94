"""One Python program uses a cluster of format 13, and then one that is not upgraded yet."""

import os
import sys
from pathlib import Path

import tablestack
from rig import CONTROL, Cluster, verdict

os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
upgraded = Cluster("new", "--workers=1", "--partitions=2")
waiting = Cluster("old", "--workers=1", "--partitions=2", program=os.environ["TABLESTACK12"])
if not CONTROL:
    tablestack.Client(upgraded.access).files.ls("/")
client = tablestack.Client(waiting.access)
try:
    with client.executor("sum") as executor:
        answer = executor.submit(pow, 2, 10).result(30)
except BaseException as error:
    verdict(True, "the task on the cluster of format 12 gave", repr(error))
verdict(answer != 1024, "the task gave", answer)
