#!/usr/bin/env python3
"""The network has jumbo frames, and one machine's port drops the packets of over 1,500 bytes that the machine sends. Its worker's
heartbeats pass, but it can save no large file, and gives each task back after 15 s. The other five machines are sound and idle, so
the job must end (B14, J60). Some of its inputs were written on that machine while it was well. The cluster has one partition, so that
a partition has several workers, as in any large cluster. CONTROL=1 drops nothing.
"""

import os

from rig import CONTROL, MIB, bug, fine, main, say

TASKS, WATCHED = 120, int(os.environ.get("WATCHED", 90))


def story(cluster):
    cluster.mtu = 9000
    *_, sick = cluster.start(6, "--slots=4", partitions=1)
    sick.use_real_packets()
    write = lambda path: [{"path": path, "bytes": MIB}]
    lines = [{"id": f"t{n}", "sim": {"sleep_ms": 100, "writes": write(f"/reads/{n}")}} for n in range(TASKS)]
    assert cluster.time("before", lines, 30), "set-up: the first job did not end"
    if not CONTROL:
        sick.drop(outgoing="meta length > 1500")
    lines = [
        {"id": f"t{n}", "sim": {"sleep_ms": 100, "reads": [f"/reads/{n}"], "writes": write(f"/out/{n}")}}
        for n in range(TASKS)
    ]
    took = cluster.time("night", lines, WATCHED)
    if took:
        return (
            fine(f"the job took {took:.1f} s")
            if cluster.states("night") == {"done": TASKS}
            else bug("blameless tasks failed")
        )
    left = cluster.rows("select id, attempts from tasks where job = 'night' and state <> 'done'")
    where = cluster.rows(
        "select distinct split_part(worker, '/', 1) as node from attempts where outcome <> 'done'"
    )
    say(cluster.rows("select node, state, busy from workers"), sick.log("worker").splitlines()[-1])
    return bug(
        f"the job has not ended after {WATCHED} s: {left}, all on {[row['node'] for row in where]}; {cluster.complaints(sick)}"
    )


main(story)
