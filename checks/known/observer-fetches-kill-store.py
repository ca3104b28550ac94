"""One observer's credential may have 128 MiB of answers that it has not read (docs/security.md). It sends one Fetch of 30 bytes on each of 200 connections,
for 60 MiB of a blob log's segment that does not exist. A watchdog stands in for the kernel on a machine of 2,000 MiB. With `control` each asks for 60 KiB.
usage: python observer-fetches-kill-store.py [control]"""

import json
import os
import sys
import time
import zlib

from common import cluster_folder, dialer, number, request, run

MACHINE = 2000


def main(folder):
    if run(
        "up",
        "--dir",
        folder,
        "--workers",
        "1",
        "--replica-threads",
        "1",
        "--memory-limit",
        f"{MACHINE * 7 // 10}M",
    ).returncode:
        return print("set-up failed") or 2
    store, dial = json.load(open(f"{folder}/nodes.json"))[0], dialer(f"{folder}/observer.toml")
    lines = [dial(store["ports"][0]) for _ in range(200)]
    size = 60 << (10 if sys.argv[1:] else 20)
    # What was never written reads as zeros.
    fetch = request(1, b"\2\1" + b"\1" + b"\x63\x63\0" + number(size) + number(zlib.crc32(bytes(size))))
    for line in lines:
        line.sendall(fetch)
    end, peak = time.time() + 15, 0
    while time.time() < end and peak <= MACHINE:
        peak = max(peak, int(open(f"/proc/{store['pid']}/statm").read().split()[1]) >> 8)
        time.sleep(0.005)
    if peak > MACHINE:
        os.kill(store["pid"], 9)
    print(
        f"an observer sent {len(lines) * len(fetch)} bytes of fetches: the store took {peak} MiB, and {'ran out of memory' if peak > MACHINE else 'lives'}"
    )
    return int(peak > MACHINE)


with cluster_folder() as folder:
    sys.exit(main(folder))
