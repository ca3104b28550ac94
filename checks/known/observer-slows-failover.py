"""While only a minority is harmed, "no write takes 8 s" (PROMISES.md, C2).

The stores share one core with programs that leave them little of it. An observer keeps looking up thousands
of new names, and a leader is killed. CONTROL=1 has no observer.
"""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from common import BINARY, CONTROL, cluster_folder, conclude, dialer, next_frame, number, request, run

NAMES, LANES, SPINNERS = 4096, 4, 28
FILES, TRANSACT, PEEK = 2, 0, 5
NUMBER = rb"[\x80-\xff]*[\0-\x7f]"
# A stamp, the kind of frame and an id, and then the start of the answer.
ANSWER = re.compile(rb"(?s)%s\0%s(..)" % (3 * NUMBER, NUMBER))
NOT_LEADER, SUCCESS, PARKED = b"\1\0", b"\0", b"\1\6"
taken, over = threading.Event(), threading.Event()


def lookup(partition):
    """A call whose names are new, and at home on the other work partition."""
    directory = number((3 - partition) << 48 | 1 << 30)
    stem = bytes([PEEK]) + directory + number(20) + b"%016x" % random.getrandbits(64)
    id = b"\1" + number(time.time_ns() // 1000) + number(random.getrandbits(100))
    call = id + bytes([FILES, TRANSACT]) + number(NAMES) + b"".join(stem + b"%04d" % n for n in range(NAMES))
    return b"\0" + number(partition) + b"\0\0" + number(len(call)) + call + b"\0"


def observe(dial, ports, partition):
    for port in itertools.cycle(ports):
        with contextlib.suppress(OSError, struct.error), dial(port) as store, store.makefile("rb") as frames:
            for id in itertools.count(1):
                store.sendall(request(id, lookup(partition)))
                while not (answer := ANSWER.match(next_frame(frames))):
                    pass
                if answer[1] == NOT_LEADER:
                    break
                if answer[1].startswith((SUCCESS, PARKED)):
                    taken.set()
                time.sleep(0.02)
        if over.wait(0.1):
            return


def status():
    return json.loads(run("status", "--json").stdout)


def starve(pids):
    """Returns the spinners. Each has a session of its own, since Linux may share a core out by sessions."""
    core = random.choice(list(os.sched_getaffinity(0)))
    for pid in pids:
        subprocess.run(["taskset", "-acp", str(core), str(pid)], stdout=subprocess.DEVNULL, check=True)
    spin = ["taskset", "-c", str(core), "timeout", "40", "sh", "-c", "while :; do :; done"]
    return [subprocess.Popen(spin, start_new_session=True) for _ in range(SPINNERS)]


with cluster_folder() as folder:
    flags = "--workers 0 --partitions 2 --replica-threads 1".split()
    run("up", "--dir", folder, *flags, check=True)
    run("credentials", "issue", "observer", "watch", cwd=folder, check=True)
    nodes = json.loads(Path(folder, "nodes.json").read_text())
    stores = {node["name"]: node["pid"] for node in nodes if node["role"] == "store"}
    ports = [int(node["address"].split(":")[-1]) for node in status()["nodes"]]
    dial = dialer(f"{folder}/watch.toml")
    partitions = [] if CONTROL else [1, 2] * LANES
    lanes = [threading.Thread(target=observe, args=(dial, ports, it), daemon=True) for it in partitions]
    for lane in lanes:
        lane.start()
    assert CONTROL or taken.wait(20), "no lookup was taken"
    leader = status()["partitions"][1]["leader"]

    spinners = starve(stores.values())
    time.sleep(5)
    os.kill(stores[leader], signal.SIGKILL)
    began = time.monotonic()
    sends = [subprocess.Popen([BINARY, "--timeout", "12", "mail", "send", f"box{n}", "x"]) for n in range(4)]
    saved = [send.wait() for send in sends].count(0)
    took = time.monotonic() - began
    for spinner in spinners:
        spinner.terminate()
# The exit code is the verdict, so no thread may be left to disturb the exit.
over.set()
for lane in lanes:
    lane.join(30)
assert saved == len(sends) or took >= 8, "a send was refused"
conclude(took >= 8, f"after the death of a leader, 4 sends took {took:.1f} s, and {saved} of them succeeded")
