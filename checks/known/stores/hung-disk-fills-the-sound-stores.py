"""Three stores, each on a disk of 700 MB. The disk of one hangs (fsfreeze), and its process lives on. Clients send messages and
delete them at once, 600 MB in all, so hardly anything is ever stored. The two sound stores must go on taking work: a refusal
must end within 60 s, with nothing left to delete. It needs root and loop devices.

Promises: B14 and C2 (one failed replica stalls nothing), C45 (such a store counts as down), D3 and D4 (deleting gives the room
back). The control kills that store instead."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, end, main, say, sh, until

BODIES = [os.urandom(500) for _ in range(2000)]


@main
def _():
    cluster = Cluster(
        stores=3,
        replicas=3,
        partitions=16,
        flags=["--memory-limit=2G", "--disk-reserve=200M"],
        disks=("ext4", "700M"),
    )
    client, sound, victim, refusals = cluster.client(5), cluster.stores[0], cluster.stores[2], []

    def send_and_delete(number, bodies=BODIES):
        box = client.mailbox(f"box{number % 256}")
        try:
            box.send_all(bodies)
            box.remove()
            return True
        except Exception as error:
            refusals.append(str(error))

    def work(number):
        if not any("too little" in refusal for refusal in refusals):
            send_and_delete(number)
            time.sleep(0.08)

    victim.kill() if CONTROL else sh(f"fsfreeze -f {victim.disk.folder}")
    try:
        list(ThreadPoolExecutor(4).map(work, range(600)))
        for number in range(256):
            client.mailbox(f"box{number}").remove()
        say("all mailboxes are deleted:", cluster.rows("select count(*) as messages from messages"))
        works = until(lambda: send_and_delete(0, [b"one more"]), 60)
        log = sum(path.stat().st_size for path in sound.data.glob("logs/store/*")) >> 20
        free = shutil.disk_usage(sound.data).free >> 20
    finally:
        CONTROL or sh(f"fsfreeze -u {victim.disk.folder}")
    verdict = "takes a message" if works else f"still refuses one message after 60 s ({refusals[-1]})"
    end(
        int(not works),
        f"the empty cluster {verdict}; a sound store has {log} MiB of log, and {free} MiB free",
    )
