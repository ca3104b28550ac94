"""Four workers have 4 slots each. One job has 32 tasks of 8 slots, at priorities 1 to 4, which wait for a wider worker.
Another job then submits 400 plain tasks of one slot. Some run, and then all but stop: the partitions pass the idle workers
to and fro. They all run as soon as the first job is cancelled.
Promises J16 (no slot idles beside a ready task that fits it) and J79 (a task that fits no worker holds up only its dependants).
In the control, the wide tasks have three priorities, and not four.
"""

import os
import sys
import time

from common import cluster, lines, rows, run

LEVELS = 3 if os.environ.get("CONTROL") else 4


def done_within(seconds):
    end = time.time() + seconds
    while (done := rows("select done from jobs where job = 'plain'")[0]["done"]) < 400 and time.time() < end:
        time.sleep(0.5)
    return done


with cluster("--workers=4", "--slots=4", "--partitions=4"):
    wide = [
        {"id": f"{n}/{level}", "group": str(n), "slots": 8, "priority": 1 + level % LEVELS, "sim": {}}
        for n in range(8)
        for level in range(4)
    ]
    run("submit", "-", "--name=wide", input=lines(wide))
    run(
        "submit",
        "-",
        "--name=plain",
        input=lines({"id": str(n), "sim": {"sleep_ms": 10}} for n in range(400)),
    )
    done = done_within(30)
    busy = rows("select sum(busy) as busy from workers")[0]["busy"]
    run("job", "cancel", "wide")
    print(
        f"{done} of 400 plain tasks were done within 30 s, with {busy} of 16 slots busy at the end; once the wide job was cancelled, {done_within(10)}"
    )
    sys.exit(done < 400)
