"""Three stores with disks of 60 MiB have one holder of 900 MiB beside them. A program's output of 200 MiB can never get a second copy.
Its task must fail (D23), and others must then be able to save files. In the control there is no holder, and the output cannot fit either.
"""

import os
import subprocess
import time

from rig import CONTROL, Cluster, say, until, used_megabytes, verdict

cluster = Cluster("cluster", "--workers=1", "--partitions=2", "--disk-reserve=16M")
disks = cluster.move_to_small_disks(60)
if not CONTROL:
    disks.append(cluster.add_holder("large", 900, "--name=large"))
    time.sleep(5)
program = ["--output", "out=/out", "--", "sh", "-c", "head -c 200M /dev/urandom > out"]
job = cluster.spawn("exec", "--name=large", *program, stdout=subprocess.DEVNULL)
until(lambda: job.poll() is not None, 75)
say(
    [used_megabytes(disk) for disk in disks],
    "MiB are used.",
    cluster.run("task", "explain", "large", "1").text,
)
other = cluster.run("--timeout=10", "fs", "put", "-", "/other", input=os.urandom(5 << 20), check=False)
state = "still waits after 75 s" if job.poll() is None else f"has ended with {job.poll()}"
verdict(
    job.poll() is None or other.returncode,
    f"the job {state}, and a put of 5 MiB exits with {other.returncode}",
    other.errors,
)
