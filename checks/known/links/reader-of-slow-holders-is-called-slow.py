"""A file's three holders have slow links, and four other machines move large files. A sound worker runs programs, and one task
that reads that file. CONTROL=1 leaves the links alone."""

import os
import time

from rig import CONTROL, MIB, bug, fine, main


def story(cluster):
    cluster.start_stores(2)
    machines = cluster.add_machines(8)
    slow, busy, reader = machines[:3], machines[3:7], machines[7]
    for machine in slow:
        machine.start_holder()
    cluster.await_nodes()
    cluster.run("fs", "put", "-", "/old", input=os.urandom(40 * MIB))
    for machine in busy:
        machine.start_holder()
        machine.start_worker("--slots=2", "--label=busy")
        machine.cap("200mbit")
    reader.start_worker("--slots=8", "--label=reader")
    cluster.await_nodes()
    for machine in [] if CONTROL else slow:
        machine.cap("4mbit")
    writes = ({"sleep_ms": 300, "writes": [{"path": f"/w/{n}", "bytes": 2_000_000}]} for n in range(600))
    cluster.submit("bytes", [{"id": f"w{n}", "labels": ["busy"], "sim": it} for n, it in enumerate(writes)])
    time.sleep(12)
    ran = cluster.folder / "ran"
    ran.touch()
    read = {"argv": ["cksum", "in"], "inputs": {"in": "/old"}}
    cluster.submit("reader", [{"id": "r", "labels": ["reader"], "priority": 5, "exec": read}])
    nap = {"argv": ["sh", "-c", f"echo started >> {ran}; sleep 8"]}
    cluster.submit("programs", [{"id": f"t{n}", "labels": ["reader"], "exec": nap} for n in range(21)])
    began = time.time()
    while time.time() < began + 70 and cluster.states("programs") != {"done": 21}:
        time.sleep(3)
    starts = len(ran.read_text().split())
    return (bug if starts > 21 else fine)(f"21 programs started {starts} times")


main(story)
