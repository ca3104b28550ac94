"""During an upgrade, the new `status` exits with 0 while a holder of 0.2 is still reading back a damaged copy.

TABLESTACK12 is a build of 6d08757f. With CONTROL=1 the holder comes back with the new binary.
"""

import os
import subprocess
import time

from rig import CONTROL, ROOT, Cluster, give_up, until, verdict

PREV = os.environ["TABLESTACK12"]
old = Cluster("c", "--partitions=1", "--workers=0", "--holders=3", program=PREV)
new = Cluster("c")
first = os.urandom(900_000)
old.put("/first", first)
(ROOT / "big").write_bytes(os.urandom(1 << 20) * 800)
old.run("fs", "put", ROOT / "big", "/big")
(ROOT / "big").unlink()
old.await_health()
old.kill("holder-1")
time.sleep(0.5)
# The oldest volume is checked last.
head = lambda path: path.open("rb").read(64)
[volume] = [it for it in (old.folder / "holder-1/volumes").iterdir() if head(it) == first[:64]]
with volume.open("r+b") as file:
    file.write(b"rot" * 9)
(new if CONTROL else old).spawn(
    "up", "--dir", old.folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)
is_verifying = lambda: "holder-1 is verifying" in old.run("status", check=False).errors
until(is_verifying, 30, 0.02) or give_up("it was never seen verifying")
status, settle = (new.run(*it, check=False).returncode for it in (["status"], ["node", "settle"]))
is_damaged, still = head(volume) != first[:64], is_verifying()
verdict(
    0 in (status, settle) and is_damaged,
    f"status exited with {status}, and settle with {settle}; then the copy was",
    "still damaged" if is_damaged else "mended",
    "and 0.2's status",
    "still said" if still else "no longer said",
    "that holder-1 is verifying",
)
