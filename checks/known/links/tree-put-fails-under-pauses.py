"""`fs put --recursive` saves 500 files of 8 kB over 1 Mbit/s, while one store of three is paused six times. CONTROL=1 pauses none."""

import os
import signal
import subprocess
import time

from rig import CONTROL, T, bug, fine, main


def story(cluster):
    cluster.start_stores(8)
    (machine,), tree, store = cluster.add_machines(1), cluster.folder / "tree", cluster.stores[0].store
    for number in range(500):
        (folder := tree / str(number % 40)).mkdir(parents=True, exist_ok=True)
        (folder / str(number)).write_bytes(os.urandom(8000))
    machine.use_real_packets()
    machine.cap("1mbit")
    began = time.time()
    put = cluster.spawn(*machine.enter, T, "fs", "put", "--recursive", tree, "/tree", stderr=subprocess.PIPE)
    for _ in range(0 if CONTROL else 6):
        time.sleep(4)
        store.send_signal(signal.SIGSTOP)
        time.sleep(3)
        store.send_signal(signal.SIGCONT)
    said = put.communicate(timeout=150)[1].decode().strip()
    return (bug if put.returncode else fine)(
        f"exit {put.returncode} after {time.time() - began:.0f} s: {said}"
    )


main(story)
