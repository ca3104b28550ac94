#!/usr/bin/env python3
"""Follows the runbook of a rolling upgrade under a running night: `roll.py OLD_BINARY NEW_BINARY [TASKS]`.

No call may fail, no task may run again, and no partition may pause for over 3 s. `docs/formats.md` says how to build the
new binary.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LONGEST_PAUSE_S = 3.0
STORES = ["store-1", "store-2", "store-3"]
# Twice as many as there are work partitions.
MAILBOXES = [f"box-{number}" for number in range(8)]


class Cluster:
    def __init__(self, folder: Path, old: str, new: str) -> None:
        self.folder, self.old, self.new = folder, old, new

    def run(self, *words: str, binary: str | None = None) -> subprocess.CompletedProcess[str]:
        access = {"TABLESTACK_CLUSTER": str(self.folder / "access.toml")}
        command = [binary or self.new, *words]
        return subprocess.run(
            command, env=os.environ | access, cwd=self.folder, capture_output=True, text=True, check=False
        )

    def ok(self, *words: str, binary: str | None = None) -> str:
        outcome = self.run(*words, binary=binary)
        assert outcome.returncode == 0, outcome
        return outcome.stdout

    def refuses(self, why: str, *words: str, binary: str | None = None) -> None:
        outcome = self.run(*words, binary=binary)
        assert outcome.returncode != 0, outcome
        assert why in outcome.stderr, outcome

    def number(self, query: str) -> int:
        return int(self.ok("sql", "--format=csv", query).split()[-1])

    def stop(self, name: str) -> None:
        nodes = json.loads((self.folder / "nodes.json").read_text())
        pid = next(node["pid"] for node in nodes if node["name"] == name)
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{pid}/exe").exists())

    def start(self, binary: str) -> None:
        self.ok("up", "--dir=.", binary=binary)
        wait_until(lambda: self.run("status").returncode == 0)

    def restart(self, binary: str, *names: str) -> None:
        for name in names:
            print(f"restarting {name} with {binary}", flush=True)
            self.stop(name)
            self.start(binary)


def wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def send_mail(cluster: Cluster, mailbox: str, over: threading.Event) -> list[float]:
    """Returns how long each call took."""
    times = []
    while not over.wait(0.3):
        began = time.monotonic()
        cluster.ok("mail", "send", mailbox, "hello")
        times.append(time.monotonic() - began)
    return times


def upgrade(cluster: Cluster) -> None:
    old, new = cluster.old, cluster.new
    cluster.restart(new, "store-1", "store-2")
    cluster.refuses("store-3 runs an older release", "upgrade")
    assert cluster.number("select count(*) from tasks where state = 'done'") > 0
    cluster.restart(old, "store-1")
    cluster.restart(new, "store-3", "store-1")
    cluster.refuses("credential worker-", "upgrade")
    cluster.restart(new, "worker-1", "worker-2")
    cluster.refuses("credential holder-", "upgrade")
    cluster.restart(new, "holder-1")
    cluster.ok("job", "show", "night", binary=old)
    assert cluster.number("select max(new_entries) from sys.system") == 0
    assert cluster.number("select max(postage) from sys.mailboxes") == 0

    assert json.loads(cluster.ok("upgrade", "--json"))["raised"]
    wait_until(lambda: cluster.number("select min(new_entries) from sys.system") > 0)
    wait_until(lambda: cluster.number("select min(postage) from sys.mailboxes") > 0)
    cluster.refuses("has been upgraded", "job", "list", binary=old)
    cluster.stop("store-2")
    cluster.refuses("too new", "up", "--dir=.", binary=old)
    cluster.start(new)
    assert json.loads(cluster.ok("job", "show", "night", "--json"))["state"] == "running", "use more tasks"


def check(cluster: Cluster, tasks: str) -> None:
    shape = "--partitions=4 --holders=1 --workers=2 --slots=32 --replica-threads=2 --checkpoint-after=256K"
    cluster.ok("up", "--dir=.", *shape.split(), binary=cluster.old)
    (cluster.folder / "night.jsonl").write_text(cluster.ok("generate", "night", "--tasks", tasks, "--seed=1"))
    cluster.ok("submit", "night.jsonl", "--name=night", binary=cluster.old)
    with ThreadPoolExecutor(len(MAILBOXES)) as pool:
        over = threading.Event()
        senders = [pool.submit(send_mail, cluster, mailbox, over) for mailbox in MAILBOXES]
        try:
            upgrade(cluster)
        finally:
            over.set()
        times = [seconds for sender in senders for seconds in sender.result()]
    cluster.ok("job", "wait", "night")
    # This fails if any task has had a second attempt.
    cluster.ok("verify", "night.jsonl", "--name=night")

    postage = cluster.number("select sum(postage) from sys.mailboxes")
    cluster.ok("down", "--dir=.")
    cluster.start(cluster.new)
    assert cluster.number("select sum(postage) from sys.mailboxes") == postage
    assert cluster.number("select sum(arrived) from sys.mailboxes") == len(times)
    logs = "".join(log.read_text() for log in (cluster.folder / "logs").iterdir())
    assert [line for line in logs.splitlines() if "ERROR" in line or "differ from" in line] == []
    print(f"{len(times)} calls, of which the longest took {max(times):.2f} s")
    assert max(times) < LONGEST_PAUSE_S


def main(old: str, new: str, tasks: str = "60000") -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), str(Path(old).resolve()), str(Path(new).resolve()))
        try:
            check(cluster, tasks)
        finally:
            cluster.run("down", "--dir=.")


if __name__ == "__main__":
    main(*sys.argv[1:])
