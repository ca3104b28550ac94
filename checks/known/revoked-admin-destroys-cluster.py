"""A revoked admin's file must not be able to change the cluster. Every store has heard of the revocation; later one has its disk replaced, as the runbook
allows. The file's holder keeps knocking, and sends that store a map (Impose) in which the other two are removed. With `control` the store keeps its disk.
usage: python revoked-admin-destroys-cluster.py [control]"""

import json
import os
import re
import shutil
import struct
import sys
import threading
import time

from common import cluster_folder, dialer, next_frame, number, read, request, run

skip = lambda data, numbers: re.sub(rb"(?s)\A(?:[\x80-\xff]*[\x00-\x7f]){%d}" % numbers, b"", data)


def ask(dial, port, question):
    """The answer's bytes, if the store lets the credential in and does not refuse."""
    with dial(port) as line:
        file = line.makefile("rb")
        line.sendall(request(1, question))
        answer = next_frame(file) == b"\0" and skip(next_frame(file), 4)
        return skip(answer, 2) if answer and answer[0] == 0 else None


def main(folder):
    if (
        run("up", "--dir", folder, "--workers", "1", "--replica-threads", "1").returncode
        or run("fs", "put", "-", "/saved", text="data").returncode
    ):
        return print("set-up failed") or 2
    stores = [node for node in json.load(open(f"{folder}/nodes.json")) if node["role"] == "store"]
    run("credentials", "issue", "admin", "mallory")
    dial = dialer(f"{folder}/mallory.toml")
    real = next(filter(None, (ask(dial, node["ports"][0], read(0, 0, 8)) for node in stores)))  # GetMap
    forged = number(1 << 60) + re.sub(
        rb"(?s)(\x07store-[12].{20,30}?\x00)\x00\x00", lambda it: it[1] + b"\2\0", skip(real, 1)
    )  # StoreState::Removed
    assert len(re.findall(rb"\x00\x02\x00", forged)) > len(re.findall(rb"\x00\x02\x00", real)), (
        "the map has another layout"
    )
    revoked = run("--json", "credentials", "revoke", "mallory")
    if revoked.returncode or json.loads(revoked.stdout)["unaware"]:
        return print("set-up failed: not every store has heard") or 2

    os.kill(stores[2]["pid"], 15)
    time.sleep(4)
    if not sys.argv[1:]:
        shutil.rmtree(stores[2]["data"])
    threading.Timer(0.5, run, ("up", "--dir", folder)).start()
    end, taken = time.time() + 8, None
    while taken is None and time.time() < end:
        try:
            taken = ask(dial, stores[2]["ports"][0], b"\4" + forged)
        except (OSError, struct.error):
            time.sleep(0.001)
    time.sleep(8)
    run("up", "--dir", folder)
    time.sleep(5)
    saved, gone = (
        run("--timeout", "10", "fs", "get", "/saved", "-"),
        [node["name"] for node in stores if "has been removed" in open(node["log"]).read()],
    )
    print(
        f"stores that the revoked admin has removed for good: {gone or 'none'}; the saved file gives: {saved.stdout or saved.stderr.strip()}"
    )
    return int(bool(gone) or saved.stdout != "data")


with cluster_folder() as folder:
    sys.exit(main(folder))
