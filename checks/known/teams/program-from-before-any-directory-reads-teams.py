#!/usr/bin/env python3

# A program of Bob's runs when Alice's team gets the cluster's first directory. It must not read the input of a program that
# she starts afterwards. CONTROL=1 gives another team a directory beforehand.
import os
import subprocess

import rig


def test():
    scratch, began = f"{rig.FOLDER}-scratch", f"{rig.FOLDER}-scratch/began"
    os.mkdir(scratch)
    rig.member("alice", "vision"), rig.member("bob", "speech")
    rig.CONTROL and rig.must("team", "set", "third", "--directory", "/third")
    program = lambda text, **more: rig.job([dict(id="it", exec=dict(argv=["sh", "-c", text], **more))])
    command = [rig.BINARY, "--cluster", rig.access("worker"), "worker", "--scratch", scratch, "--drain=0.1"]
    worker = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        look = f"touch {began}; until [ -e {scratch}/go ]; do sleep 0.1; done; grep -rls 'SEC[R]ET' {scratch}; true"
        rig.must("submit", "-", "--name", "look", input=program(look), who="bob")
        rig.until(lambda: os.path.exists(began))
        rig.must("team", "set", "vision", "--directory", "/lab")
        rig.must("fs", "put", "-", "/lab/patient", input="SECRET", who="alice")
        work = program(f"touch {scratch}/go; sleep 60", inputs={"in": "/lab/patient"})
        rig.must("submit", "-", input=work, who="alice")
        rig.must("job", "wait", "look", who="bob")
        seen = rig.must("task", "log", "look", "it", who="bob").split()
    finally:
        worker.terminate(), worker.wait()
        subprocess.run(["rm", "-rf", scratch])
    return not seen, f"Bob's program reads the closed file in {seen}"


rig.run(test, "--workers", "0")
