#!/usr/bin/env python3

# An admin gives a team a ceiling on priority, and lifts it again. The team's waiting tasks must have their priority back,
# and so go before another job's of a lower priority. CONTROL=1 never sets the ceiling.
import time

import rig


def test():
    rig.member("alice", "vision")
    tasks = lambda priority: rig.job(
        dict(id=str(n), priority=priority, sim=dict(sleep_ms=500)) for n in range(400)
    )
    rig.must("submit", "-", "--name", "urgent", input=tasks(50), who="alice")
    rig.must("submit", "-", "--name", "routine", input=tasks(10))
    rig.CONTROL or rig.must("team", "set", "vision", "--priority", "0")
    rig.must("team", "set", "vision", "--priority", "none")
    time.sleep(2)
    done = lambda: {job: int(count) for job, count in rig.rows("select job, done from jobs")}
    before = done()
    time.sleep(6)
    urgent, routine = (done()[it] - before[it] for it in ("urgent", "routine"))
    shown = rig.rows("select distinct priority from tasks where job = 'urgent' and state = 'ready'")
    return (
        urgent > routine,
        f"with no ceiling, {urgent} tasks that asked for 50 were done in 6 s, and {routine} that asked for 10; the former have the priority {shown}",
    )


rig.run(test, "--workers", "1", "--slots", "8")
