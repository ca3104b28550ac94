"""A job whose rows fit under --memory-limit with room to spare ends, although its tasks read and delete files of other partitions.
The stores stay near their limit, keep their leaders and answer queries meanwhile. CONTROL=1 has each task read its own group's files."""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time

from common import BINARY

FILES, READS, DEPTH = 160_000, 4, 8
LIMIT = int(os.environ.get("LIMIT", 400))  # MiB. The control needs about 220.
folder = tempfile.mkdtemp(prefix="overrun.")
os.environ["TABLESTACK_CLUSTER"] = f"{folder}/access.toml"


def cli(*words, **more):
    return subprocess.run([BINARY, *words], capture_output=True, text=True, **more)


def query(text):
    answer = cli("--timeout", "10", "sql", "--format", "csv", text)
    return None if answer.returncode else [int(cell) for cell in answer.stdout.split()[-1].split(",")]


def job():
    """Groups of 200 files, in 20 deep folders each. Then every file is read and deleted once."""
    paths = [f"/store/g{n // 200}/d{n // 10}{'/sub' * DEPTH}/file{n}" for n in range(FILES)]
    for n in range(0, FILES, 200):
        writes = [{"path": path, "bytes": 1} for path in paths[n : n + 200]]
        yield {
            "id": f"write{n}",
            "group": f"g{n // 200}",
            "sim": {"writes": writes, "sends": [{"to": "written", "bytes": 0}]},
        }
    yield {"id": "written", "messages": FILES // 200, "sim": {}}
    if not os.environ.get("CONTROL"):
        random.Random(1).shuffle(paths)
    for n in range(0, FILES, READS):
        own = paths[n : n + READS]
        yield {
            "id": f"use{n}",
            "group": f"g{n // 200}",
            "after": ["written"],
            "sim": {"sleep_ms": 50, "reads": own, "deletes": own},
        }


try:
    shape = f"--workers 400 --worker-processes 1 --replica-threads 2 --memory-limit {LIMIT}M"
    if cli("up", "--dir", folder, *shape.split()).returncode:
        sys.exit(2)
    stores = [node["pid"] for node in json.load(open(f"{folder}/nodes.json")) if node["role"] == "store"]
    ELECTIONS = "select count(*) from events where kind = 'election'"
    time.sleep(7)  # Until each leadership is where the map wants it.
    before, lines = query(ELECTIONS), [json.dumps(task) for task in job()]
    if not before or cli("submit", "-", "--name", "job", input="\n".join(lines)).returncode:
        sys.exit(2)
    asked = failed = done = parked = 0
    advanced, end = time.time(), time.time() + 70
    while time.time() < end and done < len(lines):
        answer, asked = query("select sum(done), sum(parked) from partition_load"), asked + 1
        failed += not answer
        advanced = time.time() if answer and answer[0] > done else advanced
        done, parked = (answer[0], max(parked, answer[1])) if answer else (done, parked)
        time.sleep(1)
    peak = max(
        int(line.split()[1]) >> 10
        for pid in stores
        for line in open(f"/proc/{pid}/status")
        if line.startswith("VmHWM")
    )
    elections = (query(ELECTIONS) or before)[0] - before[0]
    reruns = (query("select count(*) from tasks where attempts > 1") or ["?"])[0]
    print(
        f"{done} of {len(lines)} tasks done, with up to {parked} parked at once; a store took {peak} MiB with a limit of {LIMIT}; "
        f"{elections} elections, {reruns} reruns, {failed} of {asked} queries failed; load average {os.getloadavg()[0]:.0f}"
    )
    is_stuck = done < len(lines) and time.time() - advanced > 30
    sys.exit(1 if is_stuck or peak > LIMIT * 1.5 or elections > 4 or failed or reruns else 0)
finally:
    cli("down", "--dir", folder)
    shutil.rmtree(folder, ignore_errors=True)
