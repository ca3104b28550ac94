#!/usr/bin/env python3
"""One of four machines has a scratch disk that hangs: a frozen ext4. A job of short programs follows, each with `timeout_s` 2 and two
retries. It must end, as it does in two seconds on the sound machines alone (B14, J60; "a broken worker"). The script then drains the
worker, as the runbook says for stragglers. CONTROL=1 leaves the disk alone.
"""

from rig import CONTROL, bug, fine, main, say, sh

TASKS = 200


def story(cluster):
    cluster.start_stores()
    sick = cluster.add_machines(4)[-1]
    sick.own_disk(sick.scratch)
    for machine in cluster.nodes:
        machine.start_holder(), machine.start_worker("--slots=8")
    cluster.await_nodes()
    if not CONTROL:
        sh(f"fsfreeze --freeze {sick.scratch}")
    program = lambda n: {
        "argv": ["sh", "-c", "sleep 0.1; echo done > out"],
        "outputs": {"out": f"/out/{n}"},
        "timeout_s": 2,
    }
    took = cluster.time(
        "night", [{"id": f"t{n}", "retries": 2, "exec": program(n)} for n in range(TASKS)], 50
    )
    if took:
        states = cluster.states("night")
        return (
            fine(f"the job took {took:.1f} s")
            if states == {"done": TASKS}
            else bug(f"blameless tasks failed: {states}")
        )
    held = cluster.rows("select task, worker from leases")
    (worker,) = cluster.rows(
        f"select worker, state, fault from workers where node = '{sick.name}' order by since desc limit 1"
    )
    seen = f"after 50 s its tasks are {cluster.states('night')}, on {sorted({row['worker'] for row in held})}, which is {worker['state']}"
    say(cluster.run("task", "explain", "night", held[0]["task"]).said)
    seen += f"; {cluster.complaints(sick)}"
    cluster.run("sql", f"call drain_worker('{worker['worker']}')")
    return bug(
        f"the job does not end: {seen}; a drain {'ends it' if cluster.wait('night', 15) else 'does not help'}"
    )


main(story)
