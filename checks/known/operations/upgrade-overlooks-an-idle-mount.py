"""The runbook's rolling restart cuts an idle mount's connections, so `upgrade` does not see that it runs 0.2."""

import atexit
import os
import signal
import subprocess
import time

from rig import CONTROL, NOW, ROOT, Cluster, children, give_up, say, until, verdict

PREV = os.environ["TABLESTACK12"]
cluster = Cluster("c", "--workers=0", "--partitions=2", program=PREV)
(folder := ROOT / "m").mkdir()
cluster.program = NOW if CONTROL else PREV
mount = cluster.spawn("mount", folder, "--scratch", ROOT)
atexit.register(lambda: subprocess.run(["umount", "-l", folder]))
until(lambda: os.path.ismount(folder), 10) or give_up("no mount")
log = subprocess.Popen(
    ["dd", f"of={folder}/log", "bs=1", "status=none"], stdin=subprocess.PIPE, stderr=subprocess.PIPE
)
children.append(log)
log.stdin.write(b"a night's "), log.stdin.flush()
time.sleep(3)
cluster.program = NOW
for name in "store-1", "store-2", "store-3":
    cluster.signal(signal.SIGTERM, name)
    until(lambda: not os.path.exists(f"/proc/{cluster.nodes()[name]['pid']}/exe"), 20)
    cluster.up(), cluster.await_health()
raised = cluster.run("upgrade", check=False)
say("upgrade exits with", raised.returncode, raised.errors)
time.sleep(2)
_, errors = log.communicate(b"log")
verdict(
    cluster.get("/log") != b"a night's log",
    "the writer exits with",
    log.returncode,
    errors,
    "and the cluster has",
    cluster.get("/log"),
)
