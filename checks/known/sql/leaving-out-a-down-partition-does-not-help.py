"""One work partition is down, and partition 0 is up. Queries leave it out by `partition_id <>`, as "Finding what is stuck" in
docs/sql.md says. A job with tasks of two slots and a Python job are running.

Promise: Q24. The control's jobs are job files whose tasks take one slot, and it reads only `tasks`.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import tablestack
from lab import CONTROL, main, until


def test(lab):
    lab.up("--replicas=1", workers=4)
    tasks = [{"id": f"t{n}", "slots": 1 if CONTROL else 2, "sim": {"sleep_ms": 600_000}} for n in range(200)]
    lab.submit("night", tasks)
    if CONTROL:
        lab.submit("other", tasks)
    else:
        executor = tablestack.Client().executor("other")
        [executor.submit(time.sleep, 600) for _ in range(30)]
        executor.flush()
    until(lambda: lab.rows("select 1 from leases"))
    leaders = dict(lab.rows("select partition_id, leader from partitions"))
    victim = min(set(leaders.values()) - {leaders[0]}, key=list(leaders.values()).count)
    os.kill(lab.nodes()[victim]["pid"], signal.SIGKILL)
    others = " and ".join(f"partition_id <> {it}" for it in leaders if leaders[it] == victim)
    queries = {
        "the manual's first query": "select id, state, waits_for, missing_tasks, missing_messages from tasks "
        f"where job = 'night' and waits_for is not null and {others} order by id",
        "a list of tasks": f"select job, id from tasks where {others}",
    }
    queries |= {
        view: f"select count(*) from {view} where {others}" for view in ["workers", "messages"] if not CONTROL
    }
    answers = ThreadPoolExecutor().map(lambda query: lab.attempt("sql", query), queries.values())
    failed = {
        name: it.stderr.strip()
        for name, it in zip(queries, answers)
        if it.returncode or it.stdout.count("\n") < 2
    }
    return (
        not failed,
        f"{len(failed)} of {len(queries)} queries with `{others}` failed: {list(failed)} {set(failed.values())}",
    )


main(test)
