"""A program attaches to a trial job that somebody else has submitted, and writes nothing. It cancels that job after the restore."""

import json
import os
import time

import tablestack
from rig import CONTROL, ROOT, Cluster, clean_up, give_up, say, until

source, target = (Cluster(name, "--workers=0", "--partitions=2") for name in ("source", "target"))
(ROOT / "night").write_bytes(source.run("generate", "night", "--tasks=100").stdout)
source.run("submit", ROOT / "night", "--name=night")
source.run("backup", ROOT / "backup")
if CONTROL:
    target.run("restore", ROOT / "backup")
target.run("submit", ROOT / "night", "--name=trial")
trial = tablestack.Client(target.access, timeout=10).attach("trial")
target.run("job", "cancel", "trial")
target.run("job", "rm", "trial")
if not CONTROL:
    until(lambda: target.run("restore", ROOT / "backup", check=False).returncode == 0, 20) or give_up(
        "no restore"
    )
try:
    trial.cancel()
except Exception as error:
    say("cancel raises", repr(error))
time.sleep(2)
state = json.loads(target.run("--json", "job", "show", "night", check=False).text)["state"]
say("the restored job is", state)
clean_up()
os._exit(state == "cancelled")
