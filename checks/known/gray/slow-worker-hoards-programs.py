#!/usr/bin/env python3
"""Six machines of 4 slots run 1,200 programs of 100 ms, each of which leaves 750 kB. One machine's link has a hundredth of the speed.
It can save about one output a second, so it should get few tasks, and hold about as many as it has slots (B14, B11).
CONTROL=1 leaves the link alone.
"""

import os
import time

from rig import CONTROL, bug, fine, main, say

TASKS, SLOTS = 1200, 4


def story(cluster):
    *_, sick = machines = cluster.start(
        6, f"--slots={SLOTS}", partitions=int(os.environ.get("PARTITIONS", 0))
    )
    [machine.cap("800mbit") for machine in machines]
    if not CONTROL:
        sick.cap("8mbit")
    program = lambda n: {
        "argv": ["sh", "-c", "sleep 0.1; head -c 750000 /dev/zero > out"],
        "outputs": {"out": f"/out/{n}"},
    }
    began, most = time.time(), 0
    cluster.submit("night", [{"id": f"t{n}", "exec": program(n)} for n in range(TASKS)])
    query = f"""select count(*) filter (where state = 'done') as done,
        count(*) filter (where state in ('running', 'reserved') and worker like '{sick.name}/%') as held from tasks"""
    while time.time() < began + 90 and (row := cluster.rows(query)[0])["done"] < TASKS:
        most = max(most, row["held"])
        os.environ.get("V") and say(
            row, cluster.rows(f"select state, slots, busy, reserved from workers where node = '{sick.name}'")
        )
        time.sleep(3)
    seen = f"the machine held up to {most} tasks on its {SLOTS} slots; {row['done']} of {TASKS} were done after {time.time() - began:.0f} s"
    return bug(f"{seen}; {cluster.complaints(sick)}") if most > 10 * SLOTS else fine(seen)


main(story)
