"""What these scripts share: local clusters in one temporary folder, small disks of their own, and the exit codes."""

import atexit
import contextlib
import ctypes
import functools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

NOW = os.path.realpath(os.environ.get("TABLESTACK", "target/debug/tablestack"))
OLD, NEXT = os.environ.get("OLD_TABLESTACK"), os.environ.get("NEXT_TABLESTACK")
CONTROL = os.environ.get("CONTROL") == "1"
ROOT = Path(tempfile.mkdtemp(prefix="manual."))
PORTS = random.sample(range(12000, 15000), 500)
clusters, children, disks = [], [], []


def say(*words):
    print(time.strftime("[%T]"), *words, flush=True)


def verdict(is_bug, *words):
    say(*words)
    sys.exit(1 if is_bug else 0)


def give_up(*words):
    say("the set-up failed:", *words)
    sys.exit(2)


def until(holds, seconds, pause=0.2):
    """Returns the first true answer, or else the last."""
    deadline = time.time() + seconds
    while not (answer := holds()) and time.time() < deadline:
        time.sleep(pause)
    return answer


def free_address():
    """It lies below the ports of outgoing connections, so it stays free while its node is down."""
    while True:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port := PORTS.pop())):
            return f"127.0.0.1:{port}"


class Cluster:
    def __init__(self, name, *flags, program=NOW):
        self.folder, self.program = ROOT / name, program
        self.access = self.folder / "access.toml"
        self.holders, self.holder_commands = {}, {}
        clusters.append(self)
        if flags:
            self.up("--memory-limit=1G", "--replica-threads=2", *flags)

    def command(self, arguments):
        return [self.program, "--cluster", str(self.access), *map(str, arguments)]

    def run(self, *arguments, check=True, input=b"", patience=200):
        done = subprocess.run(self.command(arguments), input=input, capture_output=True, timeout=patience)
        done.text, done.errors = (it.decode(errors="replace").strip() for it in (done.stdout, done.stderr))
        if check and done.returncode:
            give_up(arguments, "exited with", done.returncode, done.errors[-800:])
        return done

    def spawn(self, *arguments, **streams):
        children.append(subprocess.Popen(self.command(arguments), **streams))
        return children[-1]

    def up(self, *flags):
        self.run("--timeout=90", "up", "--dir", self.folder, *flags)

    def down(self):
        self.run("down", "--dir", self.folder, check=False)

    def is_healthy(self):
        return self.run("--timeout=3", "status", check=False).returncode == 0

    def await_health(self, seconds=90):
        until(self.is_healthy, seconds) or give_up(self.run("status", check=False).errors)

    def rows(self, query):
        return json.loads(self.run("sql", "--format=json", query).text)

    def put(self, path, data):
        self.run("fs", "put", "--force", "-", path, input=data)

    def get(self, path, timeout=10):
        """Returns None if the file cannot be read."""
        done = self.run(f"--timeout={timeout}", "fs", "get", path, "-", check=False)
        self.last_error = done.errors
        return done.stdout if done.returncode == 0 else None

    def nodes(self):
        return {node["name"]: node for node in json.loads((self.folder / "nodes.json").read_text())}

    def signal(self, how, *names):
        for name in names:
            os.kill(self.nodes()[name]["pid"], how)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)

    def move_to_small_disks(self, megabytes):
        """Gives each of three stores a disk of its own, and waits until the cluster has heard of their sizes."""
        self.down()
        folders = [self.folder / f"store-{number}" for number in (1, 2, 3)]
        for folder in folders:
            folder.rename(ROOT / "moving")
            small_disk(folder, megabytes)
            subprocess.run(["cp", "-a", f"{ROOT}/moving/.", folder], check=True)
            shutil.rmtree(ROOT / "moving")
        self.up()
        time.sleep(12)
        self.await_health()
        return folders

    def add_holder(self, name, megabytes=None, *flags):
        """Starts a holder, on a disk of its own if that has a size."""
        self.run("credentials", "issue", "holder", name)
        home = small_disk(f"{self.folder.name}-{name}", megabytes) if megabytes else self.folder
        command = [self.program, "holder", "--cluster", self.folder / f"{name}.toml", "--data", home / name]
        self.holder_commands[name] = [*command, "--address", free_address(), "--disk-reserve=10M", *flags]
        self.start_holder(name)
        return home

    def start_holder(self, name):
        with open(self.folder / f"{name}.log", "ab") as log:
            self.holders[name] = subprocess.Popen(self.holder_commands[name], stdout=log, stderr=log)
        children.append(self.holders[name])


@functools.cache
def own_mounts():
    """From here on, only this script and what it starts see its mounts. It needs root."""
    ctypes.CDLL(None).unshare(0x20000) == 0 or give_up("cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def small_disk(name, megabytes):
    own_mounts()
    (path := ROOT / name).mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", path], check=True)
    disks.append(path)
    return path


def used_megabytes(disk):
    return shutil.disk_usage(disk).used >> 20


@atexit.register
def clean_up():
    for child in children:
        child.kill()
        child.wait()
    for cluster in clusters:
        cluster.down()
    while disks:
        subprocess.run(["umount", "--lazy", disks.pop()])
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


def on_exception(*exception):
    traceback.print_exception(*exception)
    say("the set-up failed")
    clean_up()
    os._exit(2)


sys.excepthook = on_exception
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
