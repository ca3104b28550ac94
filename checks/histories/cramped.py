"""Holders with small disks. Uploads wait for room, volumes move to holders that join, and folders are cloned."""

import argparse
import contextlib
import hashlib
import json
import random
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import faults
import tablestack
from cluster import PORT, Cluster, Process, ip, sh
from holders import HolderFault, start_holder

DISK_MIB, FILE_MIB, FILES = 800, 40, 24
HARMS = ["kill", "vanish", "pause", "unplug", "cloned", "cloned_while_frozen"]


class CloneFault(HolderFault):
    def start_clone(self) -> Process:
        """At another address, on a copy that is made while the holder is frozen."""
        cluster, first = self.cluster, self.store
        host = 120 + len(cluster.network.hosts)
        cluster.network.add(host)
        first.copy_folder("clone")
        words = {first.data: f"{first.data}.clone", f"{ip(first.host)}:{PORT}": f"{ip(host)}:{PORT}"}
        return Process(cluster, f"clone-{host}", host, [words.get(it, it) for it in first.argv]).start()

    def expect_end(self, process: Process, what: str) -> None:
        assert process.child
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.child.wait(60)
        self.cluster.expect("clone", f"whether {what} has ended", process.child.poll() is not None, True)
        process.child.kill()
        process.child = None

    def cloned(self) -> None:
        with self.noted(self.store):
            self.expect_end(self.start_clone(), "the second process")
        sh(f"rm -rf {self.store.data}.clone")

    def cloned_while_frozen(self) -> None:
        """The clone takes over and is given blocks. It is then lost, and the first folder goes on without those."""
        with self.store.lock, self.noted(self.store):
            self.store.signal(signal.SIGSTOP)
            clone = self.start_clone()
            time.sleep(20)
            self.store.signal(signal.SIGCONT)
            self.expect_end(self.store, "a process that was replaced")
            clone.kill()
            self.store.start()
        sh(f"rm -rf {self.store.data}.clone")


def comes_true(holds: Callable[[], object]) -> bool:
    deadline = time.monotonic() + faults.RECOVERY_S
    while not holds() and time.monotonic() < deadline:
        time.sleep(1)
    return bool(holds())


def harm(cluster: Cluster, draw: random.Random) -> None:
    """A clone is told from a successor by heartbeats, so no store fails beside one."""
    for name in draw.sample(HARMS, len(HARMS)):
        harms: list[faults.Fault] = [CloneFault(cluster, name, draw.choice(cluster.holders), draw.random())]
        if not name.startswith("cloned"):
            other = draw.choice([*faults.STORE, "kill_worker"])
            harms.append(faults.Fault(cluster, other, draw.choice(cluster.stores), draw.random()))
        with faults.round_of(cluster, [it.name for it in harms]), ThreadPoolExecutor() as pool:
            list(pool.map(faults.Fault.run, harms))


def submit_writers(cluster: Cluster) -> None:
    argv = ["sh", "-c", f"head -c {FILE_MIB}M /dev/urandom | tee file | sha256sum > sum"]
    with open(path := f"{cluster.folder}/data/large.jsonl", "w") as file:
        for n in range(FILES):
            outputs = {name: f"/large/{n}/{name}" for name in ("file", "sum")}
            print(json.dumps(dict(id=str(n), group=str(n), exec=dict(argv=argv, outputs=outputs))), file=file)
    cluster.insist(f"submit {path} --name large")


def cramped(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """The programs write more than the first three holders have room for."""
    with faults.round_of(cluster, []):
        for host in (101, 102, 103):
            start_holder(cluster, host, DISK_MIB)
        time.sleep(5)
    submit_writers(cluster)
    faults.inflict(cluster, ["kill_worker", "kill"], draw)
    cluster.expect_exit("cramped", "--timeout 300 job wait large", 0)
    for host in (104, 105, 106):
        start_holder(cluster, host, 2 * DISK_MIB)
    harm(cluster, draw)
    moved = "select 1 from blocks where path like '/large/%' and holders ~ 'holder-10[456]' limit 1"
    cluster.expect("cramped", "whether old volumes have moved", comes_true(lambda: cluster.rows(moved)), True)
    with tablestack.Client(timeout=300) as client:
        for n in range(FILES):
            digest = hashlib.sha256(client.files.cat_file(f"/large/{n}/file")).hexdigest()
            written = client.files.cat_file(f"/large/{n}/sum").split()[0].decode()
            cluster.expect("cramped", f"the hash of file {n}", digest, written)
    cluster.insist("fs rm --recursive /large")
    dead = """select (select sum(disk_bytes - room_bytes) from holders where holder like 'holder-%')
        - 3 * (select sum(bytes) from volumes)"""
    is_freed = comes_true(lambda: int(cluster.rows(dead)[0][0]) < 3 * FILE_MIB << 20)
    cluster.expect("cramped", "whether deleted files have left the holders' disks", is_freed, True)
