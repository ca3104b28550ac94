#!/usr/bin/env python3
"""Many workers read one reference at once, over links of 1 Gbit/s. A holder should take at most 256 MiB more memory.

READERS, MIB and RATE change the number of machines, the file's size and the holders' links. The control has 40 readers.
"""

import json
import os
import subprocess
import time

from rig import CONTROL, bug, fine, main, say, sh, until

READERS = int(os.environ.get("READERS", 40 if CONTROL else 400))
MIB, RATE, HOLDERS = int(os.environ.get("MIB", 8)), os.environ.get("RATE", "1gbit"), 16


def story(cluster):
    # With loopback's own packets of 64 KiB, each socket would start with megabytes of buffer in the kernel.
    sh("ip link set lo mtu 1500")
    cluster.start(3)
    holders = cluster.add_holders(HOLDERS, rack=0)
    for number in range(READERS):
        cluster.worker(f"reader{number}", "--slots=1")
    until(
        lambda: cluster.one("select count(*) from workers where state = 'active'") == READERS,
        "the workers are up",
    )
    cluster.run("fs", "put", "-", "/reference", input=os.urandom(MIB << 20), on="m0")
    cluster.limit_links(holders, RATE)
    tasks = ({"id": f"t{it}", "sim": {"sleep_ms": 3000, "reads": ["/reference"]}} for it in range(READERS))
    (job := cluster.folder / "job.jsonl").write_text("".join(json.dumps(it) + "\n" for it in tasks))

    before = [it.memory_mib() for it in holders]
    growth = lambda: [it.memory_mib() - base for it, base in zip(holders, before)]
    run, peak, end = (
        cluster.spawn("run", job, "--name=read", "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL),
        growth(),
        time.time() + 90,
    )
    while run.poll() is None and time.time() < end:
        peak = list(map(max, peak, growth()))
        time.sleep(0.1)
    say(
        "the job:",
        cluster.rows("select state, done, failed from jobs"),
        "MiB more on the busiest holders:",
        sorted(peak)[-6:],
    )
    time.sleep(int(os.environ.get("LINGER", 0)))
    say("afterwards:", sorted(growth())[-6:])
    text = f"a holder took {max(peak)} MiB more while {READERS} machines read one file of {MIB} MiB"
    return bug(text) if max(peak) > 256 + 64 else fine(text)


main(story)
