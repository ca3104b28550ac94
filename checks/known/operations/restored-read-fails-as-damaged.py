"""A store's folder goes back to before a volume moved, and the holders' folders do not. CONTROL=1 leaves out the move."""

import os
import shutil

from rig import CONTROL, ROOT, Cluster, give_up, until, verdict

cluster = Cluster("c", "--partitions=1", "--workers=0", "--stores=1", "--holders=1")
data = os.urandom(900_000)
cluster.put("/file", data)
cluster.add_holder("later", None, "--name=later")
until(lambda: len(cluster.rows("select 1 from holders")) == 3, 60) or give_up("it has not joined")
cluster.down()
shutil.copytree(cluster.folder / "store-1", ROOT / "copy")
cluster.up()
if not CONTROL:
    cluster.run("--timeout=90", "node", "drain", "holder-1")
    until(lambda: not list(cluster.folder.glob("holder-1/volumes/*")), 60) or give_up("it has not moved")
cluster.holders["later"].kill()
cluster.down()
shutil.rmtree(cluster.folder / "store-1")
shutil.copytree(ROOT / "copy", cluster.folder / "store-1")
cluster.up()
cluster.get("/file")
first = cluster.last_error
cluster.start_holder("later")
until(lambda: cluster.get("/file") == data, 90, 1) or give_up("it is lost for good")
verdict("is damaged" in first, "the file is intact, and its first read said:", first)
