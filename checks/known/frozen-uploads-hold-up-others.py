"""Connections with the workers' credential each begin a frame of a block's size, and send no more. Other workers with
that credential must go on. CONTROL=1 gives the frozen ones a credential of their own."""

import json
import struct
import time
from pathlib import Path

from common import CONTROL, cluster_folder, conclude, dialer, run

with cluster_folder() as folder:
    run("up", "--dir", folder, "--stores=1", "--workers=2", "--partitions=2").check_returncode()
    run("credentials", "issue", "worker", "rack").check_returncode()
    port = json.loads(Path(folder, "nodes.json").read_text())[0]["ports"][0]
    dial = dialer(f"{folder}/{'rack' if CONTROL else 'worker'}.toml")
    frozen = [dial(port) for _ in range(272)]
    for line in frozen:
        line.sendall(struct.pack("<II", 1 << 20, 0))
    tasks = [{"id": f"t{n}", "sim": {"writes": [{"path": f"/{n}", "bytes": 60_000}]}} for n in range(500)]
    run("submit", "-", text="".join(json.dumps(task) + "\n" for task in tasks)).check_returncode()
    time.sleep(15)
    done = int(run("sql", "--format=csv", "select done from jobs").stdout.split()[-1])
conclude(done < len(tasks), f"{done} of {len(tasks)} tasks of other workers are done after 15 s")
