#!/usr/bin/env python3
"""Six machines run tasks that all read one reference of 4 MiB. One worker has run out of file descriptors, so it keeps its connections
but can open none to a holder. Every holder is up, and the five sound machines read the file without trouble, so they must not idle
beside ready tasks (B14, J16). The cluster has one partition, so that a partition has several workers, as in any large cluster.
CONTROL=1 leaves the worker its descriptors.
"""

import os
import resource
import time

from rig import CONTROL, MIB, bug, fine, main, say

TASKS, SLOTS, SLEEP_MS = 6000, 8, 200


def story(cluster):
    *_, sick = cluster.start(6, f"--slots={SLOTS}", partitions=1)
    cluster.run("fs", "put", "-", "/reference", input=os.urandom(4 * MIB))
    assert cluster.time("before", [{"id": f"t{n}", "sim": {"sleep_ms": 20}} for n in range(2000)], 30), (
        "set-up: the first job did not end"
    )
    if not CONTROL:
        resource.prlimit(sick.worker.pid, resource.RLIMIT_NOFILE, (3, 1024))
    began = time.time()
    cluster.submit(
        "night",
        [{"id": f"t{n}", "sim": {"sleep_ms": SLEEP_MS, "reads": ["/reference"]}} for n in range(TASKS)],
    )
    idle, most = 0, 0
    query = """select count(*) filter (where state = 'done') as done, count(*) filter (where waits_for = 'an input') as waiting,
        count(*) filter (where state = 'running') as running from tasks where job = 'night'"""
    while (now := time.time()) < began + 100 and (row := cluster.rows(query)[0])["done"] < TASKS:
        time.sleep(1)
        if row["waiting"] > 10 * SLOTS and row["running"] <= SLOTS:
            idle or say(
                row,
                cluster.complaints(sick),
                "\n" + cluster.run("task", "explain", "night", f"t{TASKS - 1}").said,
            )
            idle, most = idle + time.time() - now, max(most, row["waiting"])
    took = time.time() - began
    if idle < 5:
        return fine(f"{row['done']} tasks were done in {took:.0f} s, and the sound machines did not idle")
    return bug(
        f"all sound machines idled for {idle:.0f} s of {took:.0f} s, while up to {most} tasks waited for an input that they could read"
    )


main(story)
