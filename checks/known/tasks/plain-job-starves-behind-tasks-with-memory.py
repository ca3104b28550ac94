"""Four workers with 4 slots each work through a long job of tasks that take about 4 s and ask for 100 MiB, of which there is plenty.
Another owner submits six jobs of one plain task each, at the same priority. They should get the next slots that come free.
They get none, while hundreds of the first job's tasks start.
Promise J41 (at equal priority, owners share the slots evenly). In the control, the first job's tasks state no memory.
"""

import os
import random
import sys
import time

from common import cluster, lines, rows, run

with cluster("--workers=4", "--slots=4", "--memory=8G") as folder:
    run("credentials", "issue", "submitter", "colleague")
    rng, memory = random.Random(1), None if os.environ.get("CONTROL") else 100
    long = (
        {"id": str(n), "memory_mb": memory, "sim": {"sleep_ms": rng.randrange(2000, 6000)}}
        for n in range(5000)
    )
    run("submit", "-", "--name=long", input=lines(long))
    time.sleep(8)
    for n in range(6):
        run("--cluster", folder / "colleague.toml", "exec", "--no-wait", f"--name=short{n}", "--", "true")

    def done(jobs):
        return rows(f"select sum(done) as done from jobs where job like '{jobs}%'")[0]["done"]

    began, before = time.time(), done("long")
    while done("short") < 6 and time.time() < began + 80:
        time.sleep(1)
    short = done("short")
    print(
        f"after {time.time() - began:.0f} s, {short} of the second owner's 6 tasks are done, and {done('long') - before} more of the first owner's"
    )
    sys.exit(short < 6)
