"""With a low limit on open files, the numbers of connections shrink to a share of it (docs/security.md), so that a store can always open its own files.
Stores have a limit of 1,024 and 600 honest workers. A peer with no credential holds 256 idle connections at each port. With `control` it holds none.
usage: python strangers-exhaust-descriptors.py [control]"""

import json
import os
import resource
import socket
import subprocess
import sys
import time

from common import BINARY, cluster_folder, run

FILES = 1024
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def main(folder):
    low = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
    if run("up", "--dir", folder, "--workers", "1", "--replica-threads", "2", preexec_fn=low).returncode:
        return print("set-up failed") or 2
    stores = [node for node in json.load(open(f"{folder}/nodes.json")) if node["role"] == "store"]
    workers = subprocess.Popen(
        [BINARY, "worker", "--cluster", f"{folder}/worker.toml", "--workers", "600", "--slots", "1"],
        stderr=subprocess.DEVNULL,
    )
    try:
        if run("run", "-", text=run("generate", "night", "--tasks", "3000", "--seed", "1").stdout).returncode:
            return print("set-up failed") or 2
        busiest, held = max(len(os.listdir(f"/proc/{node['pid']}/fd")) for node in stores), []
        for _ in range(4):  # The store hangs up after 5 or 10 s.
            for port in [port for node in stores for port in node["ports"]] * (0 if sys.argv[1:] else 256):
                held.append(line := socket.socket())
                line.setblocking(False)
                line.connect_ex(("127.0.0.1", port))
                time.sleep(0.0002)
            run("--timeout", "3", "fs", "put", "--force", "-", "/file", text="x" * 5_000_000)
            time.sleep(3)
            [line.close() for line in held]
            held.clear()
    finally:
        workers.kill()
    dead = [
        line for node in stores for line in open(node["log"]).read().splitlines() if line.startswith("error")
    ]
    print(f"stores that used at most {busiest} of {FILES} files: {len(dead)} of 3 have stopped", *dead[:1])
    return int(bool(dead))


with cluster_folder() as folder:
    sys.exit(main(folder))
