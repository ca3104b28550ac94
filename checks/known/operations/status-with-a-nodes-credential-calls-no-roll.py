"""`status` with a holder's or a worker's access file exits with 0 though all holders are dead. CONTROL=1 uses the admin's."""

import os
import subprocess
import time

from rig import CONTROL, NOW, Cluster, verdict

cluster = Cluster("c", "--partitions=1", "--workers=0", "--holders=3")
cluster.put("/file", os.urandom(900_000))
cluster.await_health()
time.sleep(2)
cluster.kill("holder-1", "holder-2", "holder-3")
time.sleep(1)
ran = {
    name: subprocess.run([NOW, "--cluster", cluster.folder / f"{name}.toml", "status"], capture_output=True)
    for name in (["access"] if CONTROL else ["holder-1", "worker"])
}
verdict(
    any(it.returncode == 0 for it in ran.values()),
    {name: (it.returncode, it.stderr[-80:]) for name, it in ran.items()},
)
