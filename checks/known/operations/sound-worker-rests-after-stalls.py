"""Two of three stores at a time are paused for 5 s, in turn. No sound worker may then blame its own link, and rest.
The control pauses none.
"""

import json
import signal
import time

from rig import CONTROL, Cluster, verdict

cluster = Cluster("c", "--workers=4", "--slots=8", "--partitions=6")
tasks = "".join(json.dumps({"id": f"t{n}", "sim": {"sleep_ms": 1000}}) + "\n" for n in range(400))
cluster.run("submit", "-", "--name=short", input=tasks.encode())
time.sleep(2)
for turn in range(0 if CONTROL else 6):
    stores = [f"store-{(turn + step) % 3 + 1}" for step in range(2)]
    cluster.signal(signal.SIGSTOP, *stores)
    time.sleep(5)
    cluster.signal(signal.SIGCONT, *stores)
    time.sleep(0.5)
cluster.run("job", "wait", "short")
rests = sum(log.read_text().count("do not reach it") for log in cluster.folder.glob("logs/worker*.log"))
verdict(rests, f"sound workers rested {rests} times")
