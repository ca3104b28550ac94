#!/usr/bin/env python3

# A submitter reads a large file, which is moved meanwhile. That must not harm the read, and neither must the cluster's first
# team directory, which has nothing to do with the file. CONTROL=1 sets no directory.
import os
import subprocess

import rig


def test(folder):
    rig.must("credentials", "issue", "submitter", "bob", "--dir", f"{folder}/cluster")
    open(f"{folder}/data", "wb").write(data := os.urandom(100 << 20))
    rig.must("fs", "put", f"{folder}/data", "/work/data")
    get = subprocess.Popen(
        [rig.BINARY, "--cluster", f"{folder}/cluster/bob.toml", "fs", "get", "/work/data", "-"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    start = get.stdout.read(10)
    rig.must("fs", "mv", "/work", "/archive")
    rig.must("team", "set", "vision", *["--directory", "/vision"] * (not rig.CONTROL))
    rest, said = get.communicate()
    return (
        start + rest == data,
        f"`fs get` exited with {get.returncode} after {len(start + rest) >> 20} of 100 MiB. {said.decode().strip()}",
    )


rig.run(test, "--workers", "1")
