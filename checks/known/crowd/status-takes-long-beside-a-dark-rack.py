#!/usr/bin/env python3
"""A rack of 40 among 1,200 holders loses power, and the operator runs `status --timeout 5`. It should answer within seconds.

In the control the rack's processes are killed, but its machines still refuse connections.
"""

import os

from rig import CONTROL, bug, fine, main

HOLDERS = int(os.environ.get("HOLDERS", 1200))


def story(cluster):
    cluster.start(3)
    holders = cluster.add_holders(HOLDERS)
    cluster.put_from([it.machine for it in holders[::20]], "/files", 100_000)
    cluster.await_health()
    if not CONTROL:
        cluster.cut(holders[:40])
    for holder in holders[:40]:
        holder.kill()
    done = cluster.run("status", "--timeout=5", check=False)
    text = f"`status --timeout 5` exited with {done.returncode} after {done.took:.1f} s"
    return bug(text) if done.took > 20 or done.returncode != 1 else fine(text)


main(story)
