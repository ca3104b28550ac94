"""A copy of the list `revoked` is put in a safe folder, and another credential is then revoked. A second admin restores a backup
with `--dir` and that folder. The credential must stay shut out. CONTROL=1 names the cluster's folder."""

import shutil

from rig import CONTROL, ROOT, Cluster, verdict

cluster = Cluster("c", stores=1)
for role, name in ("submitter", "alice"), ("submitter", "eve"), ("admin", "bob"):
    cluster.run("credentials", "issue", role, name)
cluster.run("backup", ROOT / "backup")
cluster.run("credentials", "revoke", "eve")
for folder, file in ("safe", "revoked"), ("bob", "bob.toml"), ("new", "store.toml"):
    (ROOT / folder).mkdir()
    shutil.copy(cluster.folder / file, ROOT / folder)
cluster.run("credentials", "revoke", "alice")

cluster.down()
store = [
    "store",
    "--config",
    ROOT / "new/store.toml",
    "--node=1",
    "--data",
    ROOT / "new/data",
    *cluster.flags,
]
cluster.run(*store, "--bootstrap")
cluster.commands["store-1"] = store
cluster.start("store-1")
cluster.await_health()
named = cluster.folder if CONTROL else ROOT / "safe"
restore = cluster.tell("restore", ROOT / "backup", "--dir", named, access=ROOT / "bob/bob.toml")
listing = cluster.tell("--timeout=5", "fs", "ls", "/", access=cluster.folder / "alice.toml")
is_in = restore.returncode == 0 and listing.returncode == 0
verdict(is_in, f"the revoked credential is {'let in' if is_in else 'shut out'}")
