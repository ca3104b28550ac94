#!/usr/bin/env python3
"""A sound cluster of 1,500 holders gets `replicas set 3 --large-files 4`, which should wait and exit with 0. It takes four minutes.

The control has 200 holders.
"""

import os

from rig import CONTROL, bug, fine, main, say

HOLDERS = int(os.environ.get("HOLDERS", 200 if CONTROL else 1500))


def story(cluster):
    cluster.start(3)
    holders = cluster.add_holders(HOLDERS)
    cluster.put_from([it.machine for it in holders[::3]], "/files", 100_000)
    cluster.await_health()
    say("all is well; asking for four copies")
    done = cluster.run("replicas", "set", "3", "--large-files", "4", check=False)
    short = cluster.one("select count(*) from volumes where lacks_copies or copies < 4")
    assert all(it.is_running for it in holders + cluster.stores), "set-up: a node has died"
    text = f"`replicas set` exited with {done.returncode} after {done.took:.0f} s, and {short} volumes lack a copy"
    if done.returncode or short:
        return bug(f"{text}; status exits with {cluster.status()}; {done.said.splitlines()[-1]}")
    return fine(text)


main(story)
