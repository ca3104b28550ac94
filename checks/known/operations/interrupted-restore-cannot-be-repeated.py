"""A backup of 120 MiB is restored onto three stores with disks of 240 MiB. The command is killed when they have most of the bytes.
Running it again, if need be after a restart, must finish the restore (C34). The control does not interrupt the first restore.
"""

import os
import time

from rig import CONTROL, ROOT, Cluster, give_up, say, until, used_megabytes, verdict

old = Cluster("old", "--workers=1", "--partitions=4")
files = {f"/data/{number}/file": os.urandom(4 << 20) for number in range(30)}
for path, data in files.items():
    old.put(path, data)
old.run("backup", ROOT / "backup")
old.down()

new = Cluster("new", "--workers=1", "--partitions=4", "--disk-reserve=10M")
disks = new.move_to_small_disks(240)
if not CONTROL:
    first = new.spawn("restore", ROOT / "backup")
    until(lambda: used_megabytes(disks[0]) > 110 or first.poll() is not None, 60, pause=0.002)
    first.poll() is None or give_up("the first restore ended by itself")
    first.kill()
    time.sleep(10)
for _ in range(2):
    again = new.run("restore", ROOT / "backup", check=False)
    say(f"exit code {again.returncode}, {[used_megabytes(disk) for disk in disks]} MiB used:", again.errors)
    if again.returncode == 0:
        wrong = [path for path, data in files.items() if new.get(path) != data]
        verdict(wrong, f"the restore finished, and {len(wrong)} files are wrong")
    new.down()
    new.run("--timeout=10", "up", "--dir", new.folder, check=False)
    time.sleep(5)
verdict(
    True,
    "the restore cannot be repeated, and `fs ls` says:",
    new.run("--timeout=3", "fs", "ls", check=False).errors,
)
