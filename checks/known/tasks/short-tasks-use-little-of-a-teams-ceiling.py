"""A team with a ceiling of 10 slots has a backlog of tasks of 100 ms. Another owner fills the 64 slots with tasks of 500 ms.
The team should hold most of its 10 slots. It holds about 2.
In the control, the team's tasks take 1 s.
"""

import os
import sys
import time

from common import cluster, lines, rows, run


def job(tasks, ms):
    return lines({"id": str(n), "sim": {"sleep_ms": ms}} for n in range(tasks))


with cluster("--workers=4", "--slots=16") as folder:
    run("credentials", "issue", "submitter", "member", "--team=capped")
    run("team", "set", "capped", "--slots=10")
    short = job(5000, 1000 if os.environ.get("CONTROL") else 100)
    run("submit", "-", "--name=other", input=job(6000, 500))
    run("--cluster", folder / "member.toml", "submit", "-", "--name=short", input=short)
    time.sleep(3)
    held, began = [], time.time()
    while time.time() < began + 20:
        held.append(rows("select slots from teams")[0]["slots"])
        time.sleep(0.07)
    mean = sum(held) / len(held)
    print(f"the team has held {mean:.1f} of its 10 slots")
    sys.exit(mean < 5)
