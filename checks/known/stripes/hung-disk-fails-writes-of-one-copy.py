#!/usr/bin/env python3
"""Large files have one copy, and there are three holders. The disk of one hangs. `fs put` on that machine must use another holder:
"While a holder is down clients use the others" (D17, B14). CONTROL=1 keeps three copies.
"""

import subprocess
import time

from rig import CONTROL, MIB, bug, fine, main, sh


def story(cluster):
    machines, image, disk = (
        [cluster.machine() for _ in range(3)],
        cluster.folder / "image",
        cluster.folder / "disk",
    )
    disk.mkdir()
    for line in (f"truncate -s 200M {image}", f"mkfs.ext4 -q {image}", f"mount -o loop {image} {disk}"):
        sh(line)
    cluster.mounts.append(disk)
    cluster.start(machines, "--disk-reserve=10M")
    for number, machine in enumerate(machines):
        holder = cluster.holder(machine, "--disk-reserve=10M")
        holder.data = (cluster.disk(f"disk-{number}", 150) if number else disk) / "data"
        holder.start()
    cluster.await_holders()
    cluster.run("replicas", "set", 3, f"--large-files={3 if CONTROL else 1}")

    sh(f"xfs_freeze -f {disk}")
    try:
        began = time.time()
        puts = [
            cluster.spawn(
                "fs",
                "put",
                "--from",
                f"head -c {MIB} /dev/urandom",
                f"/run/{n}",
                on=machines[0],
                stderr=subprocess.PIPE,
            )
            for n in range(24)
        ]
        errors = [said for put in puts if (said := put.communicate()[1].decode().strip())]
        took = time.time() - began
    finally:
        sh(f"xfs_freeze -u {disk}")
    if errors:
        return bug(f"{len(errors)} of 24 puts fail after {took:.0f} s, beside two sound holders: {errors[0]}")
    return fine(f"all puts succeed, in {took:.1f} s")


main(story)
