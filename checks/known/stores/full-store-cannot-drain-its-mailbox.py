"""A mailbox has a state of 20 kB. A sender fills the store's disk with messages of 64 KiB, down to its reserve. A receiver then
takes steps that only consume: they send nothing, and leave the state as it is. They must work, and give the room back. It needs
root, for a tmpfs.

Promises: D3 and D21 (a full store allows deleting, and goes on), B8 (each message is consumed). In the control the state is
empty."""

import atexit
import os
import subprocess
import tempfile

from rig import CONTROL, Cluster, bytes_of, end, main, say, sh


@main
def _():
    disk = tempfile.mkdtemp()
    sh(f"mount -t tmpfs -o size=300m disk {disk}")
    atexit.register(lambda: (subprocess.run(["umount", "--lazy", disk]), os.rmdir(disk)))
    tempfile.tempdir = disk
    cluster = Cluster(stores=1, replicas=1, partitions=2, flags=["--disk-reserve=150M"])
    box, sent, consumed = cluster.client(15).mailbox("box"), 0, 0
    with box.peek() as step:
        step.state = b"" if CONTROL else bytes_of("state", 20000)
    try:
        for _ in range(300):
            box.send_all([bytes_of(sent + n, 65536) for n in range(16)])
            sent += 16
    except Exception as error:
        assert "too little free disk" in str(error), error
    say(f"the disk is full after {sent} messages")
    try:
        while (step := box.peek(1000)).letters:
            step.commit()
            consumed += len(step.letters)
        box.send("there is room again")
    except Exception as error:
        end(1, f"only {consumed} of {sent} messages could be consumed: {error}")
    end(int(consumed != sent), f"{consumed} of {sent} messages were consumed, and the store takes mail again")
