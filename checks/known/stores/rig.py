"""A small cluster of real stores in a temporary folder, for the scripts beside this file."""

import atexit
import fcntl
import hashlib
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

T = str(Path(os.environ.get("TABLESTACK", "target/debug/tablestack")).resolve())
CONTROL = os.environ.get("CONTROL") == "1"


def say(*words):
    print(time.strftime("[%T]"), *words, flush=True)


def end(code, *words):
    say(*words)
    sys.exit(code)


def main(body):
    """An exception is a failure of the set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        body()
    except Exception:
        traceback.print_exc()
        end(2, "the set-up failed")


def sh(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def until(holds, seconds):
    deadline = time.time() + seconds
    while not (value := holds()) and time.time() < deadline:
        time.sleep(0.2)
    return value


def bytes_of(key, size):
    return hashlib.shake_128(str(key).encode()).digest(size)


def flip(path, offset, length=1):
    with open(path, "r+b") as file:
        file.seek(offset)
        old = file.read(length)
        file.seek(offset)
        file.write(bytes(byte ^ 1 for byte in old))


class Disk:
    """A file system on a loop device of its own."""

    def __init__(self, folder, kind, size):
        self.folder, self.image, self.is_mounted = folder, f"{folder}.img", False
        folder.mkdir()
        sh(
            f"truncate -s {size} {self.image} && mkfs.{kind} -q {'-m0' if kind == 'ext4' else ''} {self.image}"
        )
        self.mount()

    def mount(self):
        sh(f"mount -o loop {self.image} {self.folder}")
        self.is_mounted = True

    def unmount(self):
        if self.is_mounted:
            assert until(
                lambda: subprocess.run(["umount", self.folder], capture_output=True).returncode == 0, 20
            )
        self.is_mounted = False

    def cut_power(self):
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
        os.close(folder)


class Store:
    def __init__(self, cluster, number, identity):
        self.cluster, self.number, self.name, self.process = cluster, number, f"store-{number}", None
        self.disk = cluster.disks and Disk(cluster.folder / f"disk-{number}", *cluster.disks)
        self.data = (self.disk.folder if self.disk else cluster.folder) / self.name
        self.log, self.flags = cluster.folder / f"{self.name}.log", list(cluster.flags)
        self.arguments = ["store", "--config", cluster.folder / "store.toml", identity, "--data", self.data]

    def start(self, before=()):
        with self.log.open("a") as log:
            group = 7000 + self.number if self.cluster.groups else None
            self.process = self.cluster.spawn(
                *self.arguments, *self.flags, before=before, stdout=log, stderr=log, group=group
            )
        return self

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait(60)

    def stop(self):
        self.kill(signal.SIGTERM)

    @property
    def is_running(self):
        return self.process is not None and self.process.poll() is None


class Cluster:
    def __init__(self, stores, replicas, partitions, flags=(), disks=None, groups=False):
        self.folder, self.owner = Path(tempfile.mkdtemp(prefix="stores-")), os.getpid()
        self.access, self.processes, self.stores = self.folder / "access.toml", [], []
        self.net = "127.{}.{}.".format(*random.SystemRandom().sample(range(2, 250), 2))
        self.flags, self.disks, self.groups = list(flags), disks, groups
        for default in ["--memory-limit=1G", "--replica-threads=2"]:
            if not any(flag.startswith(default.split("=")[0]) for flag in flags):
                self.flags.append(default)
        self.env = os.environ | {"TABLESTACK_CLUSTER": str(self.access)}
        atexit.register(self.close)
        addresses = [f"--store={self.address(n)}" for n in range(1, stores + 1)]
        self.run(
            "init", "--dir", self.folder, *addresses, f"--replicas={replicas}", f"--partitions={partitions}"
        )
        for number in range(1, stores + 1):
            self.stores.append(Store(self, number, f"--node={number}"))
            self.run(*self.stores[-1].arguments, *self.flags, "--bootstrap")
        for store in self.stores:
            store.start()
        assert self.is_healthy(60), "the cluster did not start"

    def address(self, number):
        return f"{self.net}{number}:7100"

    def join(self):
        number = len(self.stores) + 1
        self.stores.append(Store(self, number, f"--join={self.address(number)}"))
        return self.stores[-1].start()

    def spawn(self, *arguments, before=(), **options):
        command = [*before, T, *map(str, arguments)]
        self.processes.append(subprocess.Popen(command, env=self.env, stdin=subprocess.DEVNULL, **options))
        return self.processes[-1]

    def run(self, *arguments, check=True, patience=120):
        done = subprocess.run(
            [T, *map(str, arguments)],
            env=self.env,
            text=True,
            errors="replace",
            capture_output=True,
            timeout=patience,
        )
        assert not check or done.returncode == 0, f"{arguments}: {done.returncode} {done.stderr}"
        return done

    def status(self):
        return self.run("--timeout=3", "status", check=False)

    def is_healthy(self, seconds):
        return until(lambda: self.status().returncode == 0, seconds)

    def rows(self, query):
        return json.loads(self.run("sql", "--format=json", query).stdout)

    def client(self, timeout=30):
        import tablestack

        return tablestack.Client(self.access, timeout=timeout)

    def close(self):
        if os.getpid() != self.owner:
            return
        for process in self.processes:
            process.kill()
            process.wait()
        for store in self.stores:
            if store.disk:
                store.disk.unmount()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)
