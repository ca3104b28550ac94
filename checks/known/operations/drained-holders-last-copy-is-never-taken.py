"""A holder is drained while it is down. A block then rots on the three others, and the holder returns with it intact.

With CONTROL=1 the drain is ended before it returns.
"""

import os
import signal
import time

from rig import CONTROL, Cluster, give_up, until, verdict

cluster = Cluster("c", "--partitions=1", "--workers=0", "--holders=4", "--scrub-rest=1")
data = os.urandom(3 << 20)
cluster.put("/file", data)
copies = lambda: {
    it.parts[-3]: it
    for it in cluster.folder.glob("holder-*/volumes/*")
    if it.open("rb").read(64) == data[:64]
}
away = min(copies())
cluster.kill(away)
cluster.run("node", "drain", away)
until(lambda: len(copies()) == 4, 60) or give_up("it has not moved")
others = {name: it for name, it in copies().items() if name != away}
cluster.signal(signal.SIGSTOP, *others)
for it in others.values():
    with it.open("r+b") as file:
        file.write(b"rot" * 9)
cluster.signal(signal.SIGCONT, *others)
until(lambda: cluster.rows("select 1 from volumes where lost"), 60, 1) or give_up("nothing is lost")
time.sleep(8)
if CONTROL:
    cluster.run("node", "undrain", away)
cluster.up()
is_back = until(lambda: cluster.get("/file") == data, 45, 1)
verdict(
    not is_back,
    "the file is",
    "readable again" if is_back else "still lost",
    "and the block is intact on",
    list(copies()),
    "; a drain exits with",
    cluster.run("--timeout=5", "node", "drain", away, check=False).returncode,
)
