"""A cluster of real processes in a folder of its own. Each command and each fault goes into its record."""

import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tablestack

from .network import Network
from .node import Node
from .waiting import until

TABLESTACK = str(Path(os.environ["TABLESTACK"]).resolve())
# Linux kills such a process when the thread that started it has gone, so one lasting thread starts all.
MORTAL, STARTER = ["setpriv", "--pdeathsig", "KILL"], ThreadPoolExecutor(1)
PEER_PORT, SQL_PORT, HTTP_PORT, RELAYED_PORT = 7100, 7200, 7300, 7400
FAILED, INVALID, UNAVAILABLE = 1, 2, 3
MACHINE_MIB = 1500


class Cluster:
    """Each has a loopback address of its own, so that clusters side by side never share a port."""

    def __init__(self, folder):
        self.folder, self.access = folder, folder / "access.toml"
        self.host = "127." + ".".join(str(random.SystemRandom().randint(2, 250)) for _ in range(3))
        self.stores, self.workers, self.processes = [], [], []
        self.network, self.tuning, self.program = None, [], TABLESTACK
        self._record = (folder / "record.jsonl").open("a", buffering=1)
        self._is_closed = threading.Event()
        threading.Thread(target=self._kill_the_oversized, daemon=True).start()

    def prepare(self, stores=3, *, replicas=3, partitions=4, tuning=(), cuttable=False):
        """Makes the credentials and the stores' folders, and starts nothing."""
        self.tuning = ["--replica-threads=2", "--checkpoint-after=2M", *tuning]
        self.network = Network(self) if cuttable else None
        addresses = [f"--store={self.address(number)}" for number in range(1, stores + 1)]
        shape = [f"--replicas={replicas}", f"--partitions={partitions}"]
        self.run("init", "--dir", self.folder, *addresses, *shape)
        for number in range(1, stores + 1):
            self.run(*self._add_store(f"--node={number}").arguments, "--bootstrap")
        return self

    def start(self, stores=3, *, workers=2, slots=16, **shape):
        for store in self.stores or self.prepare(stores, **shape).stores:
            store.start()
        self.await_health()
        for _ in range(workers):
            self.add_worker(f"--slots={slots}")
        return self

    def address(self, number, port=PEER_PORT):
        return f"{self.host}:{port + number}"

    @property
    def members(self):
        """The stores that have not been removed."""
        return [store for store in self.stores if not store.is_removed]

    def remove_store(self, store):
        store.is_removed = store.may_end = True
        self.run("node", "remove", store.name)

    def join_store(self):
        store = self._add_store(f"--join={self.address(len(self.stores) + 1)}").start()
        until(lambda: store.name in self.run("node", "list", check=False).stdout, f"{store.name} has joined")
        return store

    def _add_store(self, identity):
        number = len(self.stores) + 1
        arguments = ["store", "--config", self.folder / "store.toml", identity, *self.tuning]
        arguments += ["--data", self.folder / f"store-{number}"]
        arguments += ["--sql-listen", self.address(number, SQL_PORT)]
        arguments += ["--http-listen", self.address(number, HTTP_PORT)]
        store = Node(self, f"store-{number}", arguments)
        store.http, store.sql_port = self.address(number, HTTP_PORT), SQL_PORT + number
        if self.network:
            arguments += ["--listen", self.address(number, RELAYED_PORT)]
            self.network.relay(store, PEER_PORT + number, RELAYED_PORT + number)
        self.stores.append(store)
        return store

    def leader_of(self, partition):
        query = f"select leader from partitions where partition_id = {partition}"
        name = until(lambda: self.value(query), f"partition {partition} has a leader")
        return next(store for store in self.stores if store.name == name)

    def add_worker(self, *flags, access=None, env=None):
        name = f"worker-{len(self.workers) + 1}"
        (self.folder / name).mkdir()
        arguments = ["--cluster", access or self.folder / "worker.toml", "worker", "--name", name]
        arguments += ["--scratch", self.folder / name, "--python", sys.executable, "--interpreters=4", *flags]
        self.workers.append(Node(self, name, arguments, env).start())
        return self.workers[-1]

    @contextlib.contextmanager
    def mounted(self, name):
        folder = self.folder / name
        folder.mkdir()
        process = self.spawn("mount", folder, "--scratch", self.folder)
        try:
            until(folder.is_mount, f"{name} is mounted")
            yield folder
        finally:
            process.kill()
            subprocess.run(["fusermount3", "-uz", folder])

    def issue(self, role, name):
        self.run("credentials", "issue", role, name)
        return self.folder / f"{name}.toml"

    def spawn(self, *arguments, program=None, env=None, **streams):
        """Starts a process that ends with the cluster at the latest."""
        env = os.environ | {"TABLESTACK_CLUSTER": str(self.access)} | (env or {})
        streams = {"stdin": subprocess.DEVNULL} | streams
        command = [*MORTAL, program or self.program, *map(str, arguments)]
        process = STARTER.submit(subprocess.Popen, command, env=env, **streams).result()
        self.processes.append(process)
        return process

    def run(self, *arguments, input="", check=True, patience=180):
        """Runs a command to its end, and records it with its answer."""
        command, began = [self.program, *map(str, arguments)], time.time()
        env = os.environ | {"TABLESTACK_CLUSTER": str(self.access)}
        done = subprocess.run(command, input=input, env=env, text=True, capture_output=True, timeout=patience)
        answer = (done.stdout + done.stderr)[:500]
        self.note(began=began, command=" ".join(command[1:])[:500], exit=done.returncode, answer=answer)
        assert not check or done.returncode == 0, (
            f"{command[1:]} exited with {done.returncode}: {done.stderr}"
        )
        return done

    def rows(self, query):
        """It asks again while the cluster is unavailable, which a query may say when its store fails."""

        def ask():
            done = self.run("sql", "--format=json", query, check=False)
            assert done.returncode in (0, UNAVAILABLE), done.stderr
            return done.returncode == 0 and done.stdout

        return json.loads(until(ask, f"an answer to {query}"))

    def value(self, query):
        [row] = self.rows(query)
        [value] = row.values()
        return value

    def job_file(self, name, tasks):
        path = self.folder / f"{name}.jsonl"
        path.write_text("".join(json.dumps(task) + "\n" for task in tasks))
        return path

    def night(self, name, tasks):
        """A job file of the night's shape, whose paths no other name's has."""
        path, seed = self.folder / f"{name}.jsonl", zlib.crc32(name.encode())
        path.write_text(self.run("generate", "night", "--tasks", tasks, "--seed", seed).stdout)
        return path

    def client(self, timeout=30):
        return tablestack.Client(self.access, timeout=timeout)

    def sql_url(self, access=None):
        return self.run("--cluster", access or self.access, "sql", "--url").stdout.strip()

    def await_health(self):
        until(lambda: self.run("--timeout=2", "status", check=False).returncode == 0, "all replicas vote", 90)

    def note(self, **fields):
        self._record.write(json.dumps({"at": time.time(), **fields}, default=repr) + "\n")

    def _kill_the_oversized(self):
        """As Linux would on a small machine, so that an attack that succeeds spares this one."""
        while not self._is_closed.wait(0.05):
            for node in self.stores + self.workers:
                with contextlib.suppress(OSError, IndexError):
                    if node.is_running and node.peak_mib > MACHINE_MIB:
                        node.note("out of memory")
                        node.process.kill()

    def close(self):
        """Returns the nodes that had ended unasked."""
        self._is_closed.set()
        dead = [node.name for node in self.stores + self.workers if not node.may_end and not node.is_running]
        for process in self.processes:
            process.kill()
            process.wait()
        if self.network:
            self.network.close()
        return dead
