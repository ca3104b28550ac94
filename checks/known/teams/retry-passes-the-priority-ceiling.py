#!/usr/bin/env python3

# A team's tasks of priority 50 are running when an admin sets its ceiling to 0. They fail, and are tried again. Those attempts
# must wait behind another job's tasks of priority 10. CONTROL=1 sets the ceiling before the first attempts.
import time

import rig


def test():
    rig.member("alice", "vision")
    lower = lambda: rig.must("team", "set", "vision", "--priority", "0")
    rig.CONTROL and lower()
    flaky = [
        dict(id=str(n), priority=50, retries=20, exec=dict(argv=["sh", "-c", "sleep 2; exit 1"]))
        for n in range(4)
    ]
    rig.must("submit", "-", "--name", "flaky", input=rig.job(flaky), who="alice")
    rig.until(lambda: rig.rows("select count(*) from leases") == [["4"]])
    rig.must(
        "submit",
        "-",
        "--name",
        "routine",
        input=rig.job(dict(id=str(n), priority=10, sim=dict(sleep_ms=500)) for n in range(400)),
    )
    rig.CONTROL or lower()
    time.sleep(15)
    [[attempts]] = rig.rows("select sum(attempts) - 4 from tasks where job = 'flaky'")
    [[done]] = rig.rows("select done from jobs where job = 'routine'")
    return (
        int(attempts) == 0,
        f"under a ceiling of 0, the team began {attempts} more attempts, while {400 - int(done)} tasks of priority 10 still waited",
    )


rig.run(test, "--workers", "2", "--slots", "2")
