#!/usr/bin/env python3
"""Alice is revoked after a backup. The stores are lost, and new ones get the same credentials. A second admin restores, with
the file that was issued to him. With REVOKER=1 he revokes, by id, and the first admin restores.
CONTROL=1 has the first admin do both."""

import os
import shutil
import subprocess

from rig import CONTROL, NOW, ROOT, Cluster, until, verdict

cluster = Cluster("a")
cluster.put("/secret", b"genome")
cluster.run("credentials", "issue", "admin", "bob")
alice = cluster.json("credentials", "issue", "submitter", "alice")
(ROOT / "bob").mkdir()
bob = None if CONTROL else shutil.copy(cluster.folder / "bob.toml", ROOT / "bob")
revoker, restorer = (bob, None) if os.environ.get("REVOKER") else (None, bob)
cluster.run("backup", ROOT / "backup")
revoked = cluster.tell("credentials", "revoke", alice["id"], access=revoker)
cluster.down()
for n in 1, 2, 3:
    # As deploy/install does, each new machine gets a copy of store.toml.
    (machine := ROOT / f"machine-{n}").mkdir()
    command = cluster.commands[f"store-{n}"] = [
        "store",
        "--config",
        shutil.copy(cluster.folder / "store.toml", machine),
        "--node",
        n,
        "--data",
        machine / "store",
        *cluster.flags,
    ]
    subprocess.run([NOW, *map(str, command), "--bootstrap"], check=True), cluster.start(f"store-{n}")
until(lambda: cluster.run("--timeout=3", "fs", "ls", "/", check=False).returncode == 0, 30)
restored = cluster.tell("restore", ROOT / "backup", access=restorer)
status = cluster.run("status", check=False, access=restorer)
read = cluster.tell("fs", "get", "/secret", "-", access=alice["file"])
was_told = "revo" in revoked.errors + restored.errors + status.errors
verdict(
    restored.returncode == 0 and read.text == "genome" and not was_told,
    f"`restore` exited with {restored.returncode}, `status` with {status.returncode}, and the revoked credential's read with {read.returncode}.",
)
