"""While 0.2's stores still lead, the new `node remove --accept-data-loss` never removes a holder of a lost block.

With CONTROL=1 the command is 0.2's.
"""

import os

from rig import CONTROL, Cluster, give_up, until, verdict

old = Cluster(
    "c", "--partitions=1", "--workers=0", "--holders=4", "--scrub-rest=1", program=os.environ["TABLESTACK12"]
)
data = os.urandom(3 << 20)
old.put("/file", data)
files = [it for it in old.folder.glob("holder-*/volumes/*") if it.open("rb").read(64) == data[:64]]
for it in files:
    with it.open("r+b") as file:
        file.write(b"rot" * 9)
old.get("/file")
until(lambda: old.rows("select 1 from volumes where lost"), 90, 1) or give_up("nothing is lost")
done = (old if CONTROL else Cluster("c")).run(
    "--timeout=15", "node", "remove", files[0].parts[-3], "--accept-data-loss", check=False
)
verdict(done.returncode, "it exited with", done.returncode, done.errors[-250:])
