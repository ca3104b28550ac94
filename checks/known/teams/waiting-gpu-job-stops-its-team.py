#!/usr/bin/env python3

# A team with a ceiling on slots has a job that waits for a GPU, which no worker has. It holds no slot. The team's next job,
# forty steps of 0.2 s, must run on the idle cluster. CONTROL=1 gives the team no ceiling.
import subprocess
import time

import rig


def test():
    rig.member("alice", "vision")
    rig.must("team", "set", "vision", "--slots", "none" if rig.CONTROL else "32")
    waiting = [dict(id=str(n), group=str(n), resources=dict(gpu=1), sim={}) for n in range(3000)]
    rig.must("submit", "-", "--name", "train", input=rig.job(waiting), who="alice")
    time.sleep(2)
    chain = [
        dict(id=f"step{n}", after=[f"step{n - 1}"] if n else [], sim=dict(sleep_ms=200)) for n in range(40)
    ]
    rig.must("submit", "-", "--name", "report", input=rig.job(chain), who="alice")
    time.sleep(20)
    held = rig.rows("select slots from teams")[0][0]
    why = rig.rows("select waits_for from tasks where job = 'report' and state = 'ready'")
    try:
        rig.must("job", "wait", "report", timeout=60)
    except subprocess.TimeoutExpired:
        pass
    [[state, took]] = rig.rows(
        "select state, date_part('epoch', coalesce(finished_at, now()) - submitted_at) from jobs where job = 'report'"
    )
    return (
        float(took) < 25,
        f"a job of 8 s was {state} after {float(took):.1f} s; after 20 s its team held {held} slots, and its ready task waited for {why}",
    )


rig.run(test, "--workers", "2", "--slots", "32")
