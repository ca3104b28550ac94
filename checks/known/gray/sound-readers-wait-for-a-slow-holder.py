#!/usr/bin/env python3
"""Eight holders keep stripes. One machine writes two files of 100 MB. Its worker is then stopped, and its link falls to a hundredth.
Tasks on the sound machines read the files. Every byte is on sound holders too, so they must be about as quick as if that holder
were dead (N7, D17, B14). CONTROL=1 kills the holder instead.

With CROWD=1 the slow holder has none of the bytes. It only passes on its share of one file that all machines read at once.
"""

import os

from rig import CONTROL, bug, fine, main

FILES, BYTES = int(os.environ.get("FILES", 2)), int(os.environ.get("BYTES", 100_000_000))
CROWD = os.environ.get("CROWD") == "1"


def story(cluster):
    cluster.start_stores()
    *sound, sick = cluster.add_machines(int(os.environ.get("HOLDERS", 8)))
    [machine.cap("2gbit") for machine in cluster.nodes]
    [machine.start_holder() for machine in (sound if CROWD else cluster.nodes)]
    writer = sound[0] if CROWD else sick
    writer.start_worker("--slots=16")
    cluster.await_nodes()
    writes = [
        {"id": f"t{n}", "sim": {"writes": [{"path": f"/reads/{n}", "bytes": BYTES}]}} for n in range(FILES)
    ]
    assert cluster.time("writes", writes, 60), "set-up: the files were not written"
    writer.worker.terminate(), writer.worker.wait()
    CROWD and sick.start_holder()
    [machine.start_worker(f"--slots={1 if CROWD else 16}", "--cache=0") for machine in sound]
    cluster.await_nodes()
    paths = ["/reads/0"] * len(sound) if CROWD else [f"/reads/{n}" for n in range(FILES)]
    reads = [{"id": f"t{n}", "sim": {"sleep_ms": 300, "reads": [path]}} for n, path in enumerate(paths)]
    well = cluster.time("well", reads, 30)
    assert well, "set-up: the files were not read"
    sick.holder.kill() if CONTROL else sick.cap(os.environ.get("RATE", "20mbit"))
    took = cluster.time("night", reads, 100)
    if took and took < max(3 * well, well + 8):
        return fine(f"the reads took {took:.1f} s, against {well:.1f} s")
    return bug(
        f"the reads took {f'{took:.0f}' if took else 'over 100'} s, against {well:.1f} s; status exits with {cluster.status()}"
    )


main(story)
