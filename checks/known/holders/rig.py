"""A cluster of real stores and holders in a temporary folder, for the scripts beside this file.

Each cluster has loopback addresses of its own, one for each node. `main(story)` runs a story, cleans up, and exits with 1
if the story returns `bug(...)`, with 0 if it returns `fine(...)`, and with 2 if its set-up fails.
"""

import ctypes
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

T = str(Path(os.environ.get("TABLESTACK", "target/debug/tablestack")).resolve())
CONTROL = os.environ.get("CONTROL") == "1"
MIB = 1 << 20
CLONE_NEWNS = 0x20000
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def bug(text):
    return 1, "BUG: " + text


def fine(text):
    return 0, "fine: " + text


def within(seconds, test, pause=0.2):
    """The first true result of `test`, or its last one."""
    end = time.time() + seconds
    while not (found := test()) and time.time() < end:
        time.sleep(pause)
    return found


def until(test, what, seconds=60, pause=0.2):
    found = within(seconds, test, pause)
    assert found, f"set-up: never saw that {what}"
    return found


class Node:
    def __init__(self, cluster, name, arguments):
        self.cluster, self.name, self.arguments, self.process = cluster, name, arguments, None
        self.data, self.log = cluster.folder / name, cluster.folder / f"{name}.log"

    def start(self):
        with self.log.open("a") as log:
            command = [*self.cluster.where(self.name), T, *map(str, self.arguments), "--data", str(self.data)]
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.cluster.env
            )
        self.cluster.processes.append(self.process)
        return self

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait(60)

    def stop(self):
        self.kill(signal.SIGTERM)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    @property
    def is_running(self):
        return self.process.poll() is None

    def volumes(self):
        return sorted((self.data / "volumes").glob("*"))

    def find(self, content):
        """The volume's file and the offset at which this node has a block that begins as `content` does."""
        for path in self.volumes():
            try:
                if (at := path.read_bytes().find(content[:64])) >= 0:
                    return path, at
            except FileNotFoundError:
                pass

    def has(self, content):
        """Whether it has the first block of `content` intact."""
        found, block = self.find(content), content[:MIB]
        return bool(found) and found[0].read_bytes()[found[1] : found[1] + len(block)] == block

    def rot(self, content):
        """Spoils one byte of the first block of `content`."""
        path, at = self.find(content)
        with path.open("r+b") as file:
            file.seek(at + 1000)
            file.write(bytes([content[1000] ^ 0xFF]))
            file.flush()
            os.fsync(file.fileno())


class Cluster:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="holders."))
        self.net = "127.{}.{}.".format(*random.SystemRandom().sample(range(2, 250), 2))
        self.env = os.environ | {"TABLESTACK_CLUSTER": str(self.folder / "access.toml")}
        self.stores, self.holders, self.processes, self.mounts, self.namespaces = [], [], [], [], []
        # The words before a node's command, by its name. `None` stands for the operator's commands.
        self.where = lambda name: []

    def start(self, stores=3, replicas=3, partitions=4, flags=(), zones=()):
        self.flags = ["--memory-limit=1G", "--replica-threads=2", *flags]
        addresses = [f"--store={self.net}{number}:7100" for number in range(1, stores + 1)]
        addresses += [f"--zone={zone}" for zone in zones]
        self.run(
            "init", "--dir", self.folder, *addresses, f"--replicas={replicas}", f"--partitions={partitions}"
        )
        for number in range(1, stores + 1):
            store = self.new_store(f"--node={number}")
            self.run(*store.arguments, "--data", store.data, "--bootstrap")
        for store in self.stores:
            store.start()
        self.await_health()
        self.await_holders()
        return self

    def new_store(self, identity):
        arguments = ["store", "--config", self.folder / "store.toml", identity, *self.flags]
        self.stores.append(Node(self, f"store-{len(self.stores) + 1}", arguments))
        return self.stores[-1]

    def new_holder(self, *flags, address=None):
        """It is not started yet."""
        number = len(self.holders) + 1
        name = f"holder-{number}"
        self.run("credentials", "issue", "holder", name)
        arguments = ["holder", "--cluster", self.folder / f"{name}.toml", "--name", name]
        address = address or f"{self.net}{100 + number}:7100"
        self.holders.append(Node(self, name, [*arguments, f"--address={address}", *flags]))
        return self.holders[-1]

    def add_holders(self, count, *flags):
        new = [self.new_holder(*flags).start() for _ in range(count)]
        self.await_holders()
        return new

    def await_holders(self):
        wanted = {node.name for node in self.stores + self.holders if node.process and node.is_running}
        query = "select holder from holders where condition in ('up', 'draining') and unchecked_bytes = 0"
        until(lambda: wanted <= {row["holder"] for row in self.rows(query)}, "all holders are up")
        time.sleep(1)

    def disk(self, name, mib, kind="ext4"):
        """A file system of its own, on a loop device or in memory."""
        if not self.mounts:
            # Otherwise other programs' mount namespaces would copy the mount, and keep it alive.
            assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "set-up: it needs root"
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        point, image = self.folder / f"{name}.disk", self.folder / f"{name}.image"
        point.mkdir()
        if kind == "tmpfs":
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "disk", point], check=True)
        else:
            subprocess.run(["truncate", "-s", f"{mib}M", image], check=True)
            subprocess.run([f"mkfs.{kind}", "-q", image], check=True)
            subprocess.run(["mount", "-o", "loop", image, point], check=True)
        self.mounts.append(point)
        return point

    def namespace(self):
        self.namespaces.append(f"{self.folder.name}-{len(self.namespaces)}")
        subprocess.run(["ip", "netns", "add", self.namespaces[-1]], check=True)
        subprocess.run(["ip", "-n", self.namespaces[-1], "link", "set", "lo", "up"], check=True)
        return self.namespaces[-1]

    def run(self, *arguments, input=b"", check=True, beside=None):
        command = [*self.where(beside), T, *map(str, arguments)]
        done = subprocess.run(command, input=input, env=self.env, capture_output=True, timeout=300)
        done.said = done.stderr.decode(errors="replace").strip()
        assert not check or done.returncode == 0, (
            f"set-up: {arguments} exited with {done.returncode}: {done.said}"
        )
        return done

    def spawn(self, *arguments, **streams):
        self.processes.append(subprocess.Popen([T, *map(str, arguments)], env=self.env, **streams))
        return self.processes[-1]

    def rows(self, query):
        ask = lambda: (done := self.run("sql", "--format=json", query, check=False)).returncode != 3 and done
        done = until(ask, f"{query} is answered")
        assert done.returncode == 0, done.said
        return json.loads(done.stdout)

    def status(self):
        return self.run("status", check=False).returncode

    def await_health(self, seconds=90):
        until(lambda: self.status() == 0, "status exits with 0", seconds)

    def await_closed(self):
        until(
            lambda: not self.rows("select volume from volumes where state = 'open'"), "all volumes are closed"
        )

    def put(self, path, size):
        content = os.urandom(size)
        self.run("fs", "put", "-", path, input=content)
        return content

    def put_tree(self, directory, count, size):
        """One command saves them all, so they share a volume. Returns the contents by path."""
        local = Path(tempfile.mkdtemp(dir=self.folder))
        files = {f"{directory}/f{number:02}": os.urandom(size) for number in range(count)}
        for path, content in files.items():
            (local / Path(path).name).write_bytes(content)
        self.run("fs", "put", "--recursive", local, directory)
        shutil.rmtree(local)
        return files

    def unreadable(self, files, timeout=10):
        """Why each of these files does not read back right, by path."""
        with ThreadPoolExecutor(25) as pool:
            gets = pool.map(
                lambda path: self.run(f"--timeout={timeout}", "fs", "get", path, "-", check=False), files
            )
        pairs = zip(files, gets)
        return {
            path: done.said or "other bytes"
            for path, done in pairs
            if done.returncode or done.stdout != files[path]
        }

    def close(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        for name in self.namespaces:
            subprocess.run(["ip", "netns", "delete", name])
        for point in reversed(self.mounts):
            subprocess.run(["umount", "--lazy", point], stderr=subprocess.DEVNULL)
        if os.environ.get("KEEP"):
            say("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)


def main(story):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        code, text = story(cluster)
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"the set-up failed: {error}"
    finally:
        cluster.close()
    say(text)
    sys.exit(code)
