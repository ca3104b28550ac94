#!/usr/bin/env python3
"""Eight machines, each with a worker and a holder, run a night with its true bytes. Then one machine's link falls to a hundredth of
its speed, and the same night runs again. Seven sound machines could do it in 8/7 of the time, so it must not take 2.5 times as long (B14).
CONTROL=1 leaves the link alone.
"""

import time

from rig import CONTROL, bug, fine, main, say

TASKS = 1200


def story(cluster):
    machines = cluster.start(8, "--slots=16")
    [machine.cap("800mbit") for machine in machines]
    night = cluster.bytes_night(TASKS, seed=1)
    sound = cluster.time("sound", night, 60)
    assert sound, "set-up: the sound night did not end"
    say(f"the sound night took {sound:.1f} s")
    cluster.run("fs", "rm", "--recursive", "/bytes-1")
    sick = machines[-1]
    if not CONTROL:
        sick.cap("8mbit")
    limit = max(2.5 * sound, sound + 15)
    began = time.time()
    took = cluster.time("sick", night, limit)
    if took:
        return (
            fine(f"the night took {took:.1f} s, against {sound:.1f} s")
            if cluster.states("sick") == {"done": TASKS}
            else bug("tasks failed")
        )
    held = cluster.rows("select worker, count(*) as tasks from leases group by 1")
    seen = f"after {limit:.0f} s its tasks were {cluster.states('sick')}, the leases were {held}, and {cluster.complaints(sick)}"
    took = cluster.wait("sick", max(1, 90 - limit)) and time.time() - began
    return bug(
        f"the night {f'took {took:.0f} s' if took else 'had not ended after 90 s'}, against {sound:.1f} s; {seen}"
    )


main(story)
