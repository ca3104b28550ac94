#!/usr/bin/env python3

# A team with a ceiling on slots runs a large job of tasks of 0.5 s. Another member then runs a pipeline of forty steps of 0.2 s,
# at priority 100. Its steps must get the team's next free slots. CONTROL=1 has no ceiling, and a cluster of as few slots.
import subprocess
import time

import rig


def test():
    rig.member("alice", "vision"), rig.member("carol", "vision")
    rig.must("team", "set", "vision", "--slots", "none" if rig.CONTROL else "32")
    bulk = rig.job(dict(id=str(n), group=str(n), sim=dict(sleep_ms=500)) for n in range(20000))
    rig.must("submit", "-", "--name", "bulk", input=bulk, who="alice")
    time.sleep(3)
    chain = [
        dict(id=f"step{n}", after=[f"step{n - 1}"] if n else [], priority=100, sim=dict(sleep_ms=200))
        for n in range(40)
    ]
    try:
        rig.must("run", "-", "--name", "urgent", input=rig.job(chain), who="carol", timeout=90)
    except subprocess.TimeoutExpired:
        pass
    [[task, since, until, seconds]] = (
        rig.rows("""select id, ready_at, coalesce(leased_at, now()), date_part('epoch', coalesce(leased_at, now()) - ready_at)
        from tasks where job = 'urgent' and state <> 'waiting' order by 4 desc limit 1""")
    )
    [[passed]] = rig.rows(
        f"select count(*) from tasks where job = 'bulk' and leased_at between '{since}' and '{until}'"
    )
    return (
        float(seconds) < 10,
        f"{task}, of priority 100, waited {float(seconds):.1f} s for a slot, while the same team started {passed} tasks of priority 0",
    )


rig.run(test, "--workers", "2" if rig.CONTROL else "4", "--slots", "16")
