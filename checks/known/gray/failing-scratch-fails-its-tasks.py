#!/usr/bin/env python3
"""Four machines run sound programs, and then sound functions, that write a file in their folders. In each job one machine's scratch disk
begins to give I/O errors. No task may fail for that: "a broken worker" uses no retries (J14, J45, J59). CONTROL=1 leaves the disks alone.
"""

import subprocess

from rig import CONTROL, PYTHON, bug, fine, main, say, until

TASKS = 400
FUNCTIONS = """
import pathlib, sys, tablestack, time
def work(n):
    pathlib.Path("part").write_text(str(n))
    time.sleep(0.2)
    return int(pathlib.Path("part").read_text())
with tablestack.Client().executor(name="functions") as pool:
    [future.exception() for future in [pool.submit(work, n) for n in range(int(sys.argv[1]))]]
"""


def story(cluster):
    cluster.start_stores()
    for machine in cluster.add_machines(4):
        machine.own_disk(machine.scratch)
        machine.start_worker("--slots=4")
    cluster.await_nodes()
    program = lambda n: {"argv": ["sh", "-c", "sleep 0.2; seq 1000 > out"], "outputs": {"out": f"/out/{n}"}}
    starts = {
        "programs": lambda: cluster.submit(
            "programs", [{"id": f"t{n}", "exec": program(n)} for n in range(TASKS)]
        ),
        "functions": lambda: cluster.spawn(PYTHON, "-c", FUNCTIONS, TASKS, stderr=subprocess.DEVNULL),
    }
    seen = []
    for (job, start), sick in zip(starts.items(), cluster.nodes):
        start()
        until(
            lambda: (
                len(
                    cluster.rows(
                        f"select 1 from tasks where job = '{job}' and state = 'done' and worker like '{sick.name}/%'"
                    )
                )
                >= 4
            ),
            "it works",
            pause=0.05,
        )
        if not CONTROL:
            subprocess.run(["xfs_io", "-x", "-c", "shutdown", sick.scratch], check=True)
        assert cluster.wait(job, 50), "set-up: the job did not end"
        failed = cluster.rows(f"select error from tasks where job = '{job}' and state = 'failed'")
        if failed:
            seen.append(
                f"{len(failed)} of {TASKS} {job} failed ({failed[0]['error'].splitlines()[-1][:100]})"
            )
        say(job, cluster.states(job), cluster.complaints(sick))
    return bug("; ".join(seen)) if seen else fine("all tasks are done")


main(story)
