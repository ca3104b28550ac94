#!/usr/bin/env python3
"""Five machines read a file of 120 MiB at once, from a stripe on seven holders. An eighth holder has none of the file. Readers and
stores reach it, but a firewall drops what it sends to the other holders. The readers must not wait for it again and again: "A block
that a sharer does not give promptly is read in the usual way" (B14, D17). CONTROL=1 leaves out the firewall.
"""

import subprocess
import time

from rig import CONTROL, MIB, bug, fine, main

FIREWALL = "table ip cut { chain out { type filter hook output priority 0; tcp dport 7401-7407 drop; }; }\n"


def story(cluster):
    machines, readers = ([cluster.machine() for _ in range(count)] for count in (8, 5))
    cluster.start(machines[:3]).add_holders(machines[:7])
    cluster.put("/reference", 120 * MIB, on=machines[0])
    cluster.await_closed()
    cluster.add_holders(machines[7:])

    def read_at_once():
        began = time.time()
        gets = [
            cluster.spawn("fs", "get", "/reference", "-", on=it, stdout=subprocess.DEVNULL) for it in readers
        ]
        assert not any(get.wait() for get in gets), "set-up: a read has failed"
        return time.time() - began

    before = read_at_once()
    if not CONTROL:
        subprocess.run([*machines[7].enter, "nft", "-f", "-"], input=FIREWALL.encode(), check=True)
    time.sleep(13)
    after = read_at_once()
    text = (
        f"the readers took {before:.1f} s before, and {after:.1f} s now; status exits with {cluster.status()}"
    )
    return bug(text) if after > max(15, 8 * before) else fine(text)


main(story)
