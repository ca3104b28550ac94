"""A backup runs out of disk over some scratch files. They are deleted from the cluster, and a smaller set of files comes, which
fits beside the first backup with much room to spare. The next backup must succeed (C38, C31). The control leaves out the failed backup.
"""

import os

from rig import CONTROL, Cluster, give_up, say, small_disk, used_megabytes, verdict

cluster = Cluster("cluster", "--workers=1")
disk = small_disk("backups", 100)


def put_tree(name, count):
    """Each file has 1 MiB, and each directory lies on a partition of its own choice."""
    for number in range(count):
        cluster.put(f"/{name}/{number}/file", os.urandom(1 << 20))


put_tree("kept", 10)
cluster.run("backup", disk / "nightly")
put_tree("scratch", 110)
if not CONTROL:
    failed = cluster.run("backup", disk / "nightly", check=False)
    failed.returncode or give_up("the second backup fitted")
    say("the second backup:", failed.errors)
cluster.run("fs", "rm", "--recursive", "/scratch")
put_tree("results", 50)
for _ in range(5):
    later = cluster.run("backup", disk / "nightly", check=False)
    say(f"exit code {later.returncode}, {used_megabytes(disk)} MiB used:", later.errors)
    if later.returncode == 0:
        cluster.run("restore", "--check", disk / "nightly")
        verdict(False, "the backup of 60 MiB fitted on the disk of 100 MiB")
verdict(True, "five backups of 60 MiB failed on a disk of 100 MiB, whose only finished backup has 10 MiB")
