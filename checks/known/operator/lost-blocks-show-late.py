#!/usr/bin/env python3
"""Large files have one copy, and a store restarts with an empty folder. `blocks.lost` must not call that store's blocks sound.
CONTROL=1 waits until `status` exits with 0."""

import os
import shutil

from rig import CONTROL, Cluster, give_up, until, verdict

cluster = Cluster("a")
cluster.run("replicas", "set", "3", "--large-files", "1")
cluster.put("/file", os.urandom(3 << 20))
store = cluster.rows("select holders from blocks")[0]["holders"]
cluster.kill(store)
shutil.rmtree(cluster.folder / store)
cluster.start(store)
if CONTROL:
    cluster.await_health()


def sound():
    return cluster.rows(f"select count(*) n from blocks where holders = '{store}' and not lost")[0]["n"]


at_first = sound()
until(lambda: sound() == 0, 60) or give_up("the blocks are never called lost")
verdict(at_first > 0, f"{at_first} lost blocks were called sound")
