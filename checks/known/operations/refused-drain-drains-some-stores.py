"""Asks a cluster of four stores to drain two, which would leave too few. Tests C48 (such a drain is refused), by demanding that
the refused command drains nothing. The control does not give the command.
"""

import json
import time

from rig import CONTROL, Cluster, say, verdict

cluster = Cluster("c", "--stores=4", "--workers=0", "--partitions=2")
if not CONTROL:
    refused = cluster.run("node", "drain", "store-3", "store-4", check=False)
    say("`node drain` exited with", refused.returncode, refused.errors)
    refused.returncode or verdict(True, "the drain was not refused")
time.sleep(3)
draining = [
    it["node"]
    for it in json.loads(cluster.run("--json", "node", "list").text)["nodes"]
    if it["state"] != "up"
]
verdict(draining, "the stores that are draining:", draining)
