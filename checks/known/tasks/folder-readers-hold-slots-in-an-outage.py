"""Two programs with an input folder run in a worker's two slots. The folder's partition then goes down; the tasks' own stay up.
The programs end, but their tasks keep the slots for as long as the outage lasts, so a job that needs nothing of that partition cannot start.
Promise J26 (a task whose files wait for a partition that is down gives up its slots within about 20 s, and takes effect once that is back).
The control gives the tasks the file in the folder as their input.
"""

import json
import os
import signal
import subprocess
import sys
import time

from common import cluster, lines, rows, run

with cluster("--stores=4", "--replicas=1", "--partitions=3", "--workers=1", "--slots=2") as folder:
    stores = {
        row["partition_id"]: row["leader"] for row in rows("select partition_id, leader from partitions")
    }
    run(
        "run",
        "-",
        input=lines(
            {"id": str(n), "group": str(n), "sim": {"writes": [{"path": f"/d{n}/x", "bytes": 5}]}}
            for n in range(3)
        ),
    )
    writers = {row["partition_id"]: row["id"] for row in rows("select id, partition_id from tasks")}
    victim = next(it for it in writers if stores[it] not in (stores[0], stores[1]))
    inputs = (
        {"in/x": f"/d{writers[victim]}/x"} if os.environ.get("CONTROL") else {"in/": f"/d{writers[victim]}"}
    )
    readers = []
    for job in (f"reader{n}" for n in range(20) if len(readers) < 2):
        run(
            "submit",
            "-",
            "--name",
            job,
            input=lines([{"id": "read", "exec": {"argv": ["sleep", "10"], "inputs": inputs}}]),
        )
        is_on_victim = rows(f"select partition_id from tasks where job = '{job}'") == [
            {"partition_id": victim}
        ]
        run("job", "cancel", job) if is_on_victim else readers.append(job)
    time.sleep(2)
    assert len(rows("select task from leases")) == 2
    os.kill(
        next(
            node["pid"]
            for node in json.loads((folder / "nodes.json").read_text())
            if node["name"] == stores[victim]
        ),
        signal.SIGKILL,
    )
    time.sleep(12)
    try:
        has_run = run("exec", "--", "true", timeout=50).returncode == 0
    except subprocess.TimeoutExpired:
        has_run = False
    run("up", "--dir", folder)
    codes = [run("job", "wait", job, check=False).returncode for job in readers]
    print(
        f"during the outage another job {'ran' if has_run else 'got no slot in 50 s'}; after it, the readers' jobs exit with {codes}"
    )
    sys.exit(not has_run or codes != [0, 0])
