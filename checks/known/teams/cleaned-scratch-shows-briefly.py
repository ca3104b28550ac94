#!/usr/bin/env python3

# Two workers share a scratch folder, which is cleaned while Bob's program runs on the first. That worker is paused for a
# moment, and Alice's task starts on the second. Bob's program must not read its input. CONTROL=1 cleans nothing.
import os
import signal
import subprocess
import time

import rig


def test():
    scratch, notes = f"{rig.FOLDER}/scratch", f"{rig.FOLDER}/shared"
    os.mkdir(scratch)
    rig.member("alice", "vision"), rig.member("bob", "speech")
    rig.must("team", "set", "vision", "--directory", "/lab")
    rig.must("fs", "put", "-", "/lab/patient", input="SECRET", who="alice")
    program = lambda text, **more: rig.job([dict(id="it", exec=dict(argv=["sh", "-c", text], **more))])
    command = [rig.BINARY, "--cluster", rig.access("worker"), "worker", "--scratch", scratch, "--slots=1"]
    start = lambda: subprocess.Popen([*command, "--drain=0.1"], stderr=subprocess.DEVNULL)
    workers = [start()]
    try:
        look = f"touch {notes}/began; cd /; while sleep 0.05; do grep -rls 'SEC[R]ET' {scratch} >> {notes}/seen; done"
        rig.must("submit", "-", input=program(look), who="bob")
        rig.until(lambda: os.path.exists(f"{notes}/began"))
        workers.append(start())
        rig.until(lambda: len(rig.rows("select * from workers")) == 2)
        workers[0].send_signal(signal.SIGSTOP)
        rig.CONTROL or subprocess.run(f"rm -rf {scratch}/*", shell=True)
        work = program(f"touch {notes}/own; sleep 60", inputs={"in": "/lab/patient"})
        rig.must("submit", "-", input=work, who="alice")
        rig.until(lambda: os.path.exists(f"{notes}/own"))
        time.sleep(1)
        seen = set(open(f"{notes}/seen").read().split())
    finally:
        for worker in workers:
            worker.send_signal(signal.SIGCONT), worker.terminate(), worker.wait()
    return not seen, f"Bob's program reads the closed file in {seen}"


rig.run(test, "--workers", "0")
