#!/usr/bin/env python3
"""A worker's scratch disk hangs, as a frozen ext4, while it runs programs. The owner cancels the job, in order to retry it on the sound
machine. `job cancel --timeout 5` must return, or give up and say what it waits for (J9, J110, and the flag's own help).
CONTROL=1 leaves the disk alone.
"""

import subprocess
import time

from rig import CONTROL, T, bug, fine, main, sh, until, within


def story(cluster):
    cluster.start_stores()
    sick = cluster.add_machines(2)[-1]
    sick.own_disk(sick.scratch)
    [machine.start_worker("--slots=4") for machine in cluster.nodes]
    cluster.await_nodes()
    program = {"argv": ["sh", "-c", "for n in $(seq 300); do echo $n >> progress; sleep 0.1; done"]}
    cluster.submit("night", [{"id": f"t{n}", "exec": program} for n in range(8)])
    until(lambda: list(sick.scratch.rglob("progress")), "the machine runs a program")
    if not CONTROL:
        sh(f"fsfreeze --freeze {sick.scratch}")
    time.sleep(1)
    cancel = cluster.spawn(
        T, "--timeout=5", "job", "cancel", "night", stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    if within(45, lambda: cancel.poll() is not None):
        return fine(f"job cancel exited with {cancel.returncode}")
    cancel.kill()
    said = cancel.stdout.read().decode().strip() or "nothing"
    retry = cluster.run("job", "retry", "night", check=False).said
    return bug(
        f"job cancel has not returned after 45 s, and has said {said}; job retry says {retry!r}; {cluster.complaints(sick)}"
    )


main(story)
