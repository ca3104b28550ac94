#!/usr/bin/env python3
"""A Slurm array has `%1`. Its second element is cancelled while the first runs. The user's queue is then cancelled and retried.
No two elements may ever run at once. CONTROL=1 leaves out the `scancel`."""

import os
import subprocess
import time

from rig import CONTROL, ROOT, Cluster, give_up, until, verdict

cluster = Cluster("c", stores=1, workers=1)
cluster.run("slurm-commands", ROOT / "bin")
env = os.environ | dict(TABLESTACK_CLUSTER=str(cluster.access))
slurm = lambda name, *words: subprocess.run(
    [ROOT / "bin" / name, *words], env=env, cwd=ROOT, check=True, capture_output=True, text=True
).stdout.strip()
log = ROOT / "log"
body = f"echo begin $SLURM_ARRAY_TASK_ID >>{log}; until [ -e {ROOT}/go ]; do sleep 0.1; done; sleep 3; echo end $SLURM_ARRAY_TASK_ID >>{log}"
array = slurm("sbatch", "--parsable", "--array=1-3%1", "--wrap", body)
until(log.exists, 30) or give_up("nothing starts")
CONTROL or slurm("scancel", f"{array}_2")
time.sleep(1)
queue = cluster.rows("select job from jobs")[0]["job"]
cluster.run("job", "cancel", queue)
cluster.run("job", "wait", queue, check=False)
log.write_text(""), (ROOT / "go").touch()
if cluster.tell("job", "retry", queue).returncode:
    verdict(False, "the retry is refused")
until(lambda: "end 3" in log.read_text(), 40)
time.sleep(1)
lines = log.read_text().splitlines()
most = max(sum(1 if it.startswith("begin") else -1 for it in lines[:n]) for n in range(len(lines) + 1))
verdict(most > 1, f"{most} elements of an array with %1 ran at once: {lines}")
