#!/usr/bin/env python3

# Teams of weight 3 and 1 compete for 64 slots, with tasks of one second. The first has a ceiling of 60, which is above its
# share of 48. It must get three quarters of the slot time. CONTROL=1 gives it no ceiling.
import os
import time

import rig


def test():
    rig.member("alice", "vision"), rig.member("bob", "speech")
    rig.must("team", "set", "vision", "--weight", 3, "--slots", "none" if rig.CONTROL else 60)
    tasks = rig.job(
        dict(id=str(n), sim=dict(sleep_ms=int(os.environ.get("TASK_MS", 1000)))) for n in range(30000)
    )
    for who in ("alice", "bob"):
        rig.must("submit", "-", "--name", who, input=tasks, who=who)
    used = lambda: {
        team: float(seconds)
        for team, seconds in rig.rows("select team, sum(slot_seconds) from history group by team")
    }
    time.sleep(15)
    before = used()
    time.sleep(45)
    after = used()
    heavy, light = ((after[it] - before.get(it, 0)) / 45 for it in ("vision", "speech"))
    return (
        heavy / (heavy + light) > 0.675,
        f"over 45 s, the team of weight 3 held {heavy:.1f} slots, and that of weight 1 held {light:.1f}",
    )


rig.run(test, "--workers", "4", "--slots", "16", "--worker-processes", "1")
