"""A cluster has three holders with disks of 60 MiB and three with 400 MiB, and takes 160 MiB of files. Its backup must restore into
a new cluster with the same disks (C32). In the control all six disks have 230 MiB.
"""

import os

from rig import CONTROL, ROOT, Cluster, say, until, used_megabytes, verdict

SIZES = [230] * 6 if CONTROL else [60, 400] * 3


def make(name):
    cluster = Cluster(name, "--workers=1", "--partitions=4")
    disks = [cluster.add_holder(f"h{number}", size, f"--name=h{number}") for number, size in enumerate(SIZES)]
    until(lambda: len(cluster.rows("select * from holders")) == 9, 30)
    cluster.await_health()
    return cluster, disks


old, disks = make("old")
files = {f"/data/{number}/file": os.urandom(2 << 20) for number in range(80)}
for path, data in files.items():
    old.put(path, data)
old.await_health()
say("the old holders use", [used_megabytes(disk) for disk in disks], "MiB")
old.run("backup", ROOT / "backup")
for holder in old.holders.values():
    holder.kill()
old.down()

new, disks = make("new")
restore = new.run("--timeout=10", "restore", ROOT / "backup", check=False)
say(f"exit code {restore.returncode}, {[used_megabytes(disk) for disk in disks]} MiB used:", restore.errors)
if restore.returncode:
    verdict(
        True, "the restore failed, and `fs ls` says:", new.run("--timeout=3", "fs", "ls", check=False).errors
    )
wrong = [path for path, data in files.items() if new.get(path) != data]
verdict(wrong, f"the restore finished, and {len(wrong)} files are wrong")
