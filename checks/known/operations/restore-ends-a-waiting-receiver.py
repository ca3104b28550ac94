"""A receiver waits on the new cluster, which hashes mailboxes over more partitions than the backup's did."""

import subprocess
import threading

import tablestack
from rig import CONTROL, ROOT, Cluster, clusters, free_address, say, verdict

source = Cluster("source")
clusters.remove(source)
source.run("init", "--dir", source.folder, "--store", free_address())
store = ["store", "--config", source.folder / "store.toml", "--node=1", "--data", source.folder / "data"]
source.run(*store, "--bootstrap"), source.spawn(*store, stderr=subprocess.DEVNULL)
source.await_health()
source.run("mail", "send", "m3", "hello")
source.run("backup", ROOT / "backup")
target = Cluster("target", "--stores=1", "--workers=0", "--partitions=64")
CONTROL and target.run("restore", ROOT / "backup")
mailbox = tablestack.Client(target.access).mailbox("m3")
CONTROL or threading.Timer(1, target.run, ["restore", ROOT / "backup"]).start()
try:
    with mailbox.receive(timeout=60) as step:
        say("the receiver got", [it.body for it in step.letters])
except ValueError as error:
    verdict(True, "the receiver got", repr(error))
