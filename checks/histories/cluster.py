"""A cluster with a network namespace for each machine. This process is the hub that routes between them."""

import contextlib
import csv
import fcntl
import json
import os
import random
import re
import signal
import struct
import subprocess
import sys
import threading
import time

HERE = os.path.dirname(os.path.abspath(__file__))
HUB, PORT, SQL_PORT, HTTP_PORT = 254, 7400, 5432, 8443
LAPTOP = 210  # A machine on which only single commands run.
WORKER_HOSTS = (201, 202, 203)
PARTITIONS = 8


def ip(host):
    return f"10.7.0.{host}"


def on(machine):
    path = f"/run/netns/h{machine}"
    return ["nsenter", f"--net={path}"] if os.path.exists(path) else []


def sh(script, stdin=None):
    subprocess.run(script, shell=True, check=True, input=stdin, text=True)


class Network:
    """In a flat one, all addresses are on the hub's loopback, and nothing can be cut."""

    def __init__(self, is_flat):
        self.is_flat = is_flat
        self.hosts, self.rules, self.lock = [HUB], {}, threading.Lock()
        sh(
            f"mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip link set lo up &&"
            f"ip address add {ip(HUB)} dev lo && echo 1 > /proc/sys/net/ipv4/ip_forward"
        )

    def add(self, host, machine=None):
        """The machine takes that host's address, also from another machine."""
        machine = machine or host
        if self.is_flat:
            return sh(f"ip address add {ip(host)} dev lo")
        sh(
            f"ip netns add h{machine} && ip link add v{machine} up type veth peer eth0 netns h{machine} &&"
            f"ip route replace {ip(host)} dev v{machine} && ip -n h{machine} -batch -",
            f"link set lo up\nlink set eth0 up\naddress add {ip(host)} dev eth0\n"
            f"route add default via {ip(HUB)} dev eth0 onlink\n",
        )
        self.hosts.append(host)

    def drop(self, key, matches, action="drop"):
        """Drops the packets that any of these nftables matches fits, until the key is given none."""
        with self.lock:
            self.rules[key] = [f"{match} {action}\n" for match in matches]
            rules = "".join(rule for rules in self.rules.values() for rule in rules)
            chain = "chain {0} {{ type filter hook {0} priority 0;\n{1}}}\n".format
            sh(
                "nft -f -",
                f"flush ruleset\ntable ip t {{\n{chain('prerouting', rules)}{chain('output', rules)}}}\n",
            )


class Volume:
    """An ext4 of its own for the stores' folders, so that a power cut really loses what was not synced."""

    SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)

    def __init__(self, folder):
        self.folder = folder
        sh(f"truncate -s 20G {folder}.img && mkfs.ext4 -q {folder}.img")
        self.mount()

    def mount(self):
        """The device goes with its last mount."""
        sh(
            f"device=$(losetup --find --show {self.folder}.img) && mount $device {self.folder}; done=$?; losetup -d $device; exit $done"
        )

    def cut_power(self):
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, self.SHUTDOWN, self.WITHOUT_FLUSHING)
        os.close(folder)

    def restore_power(self):
        """On a copy: programs' namespaces hold the old mount, which writes stale blocks when they let it go."""
        image = f"{self.folder}.img"
        sh(
            f"blockdev --flushbufs $(findmnt -no SOURCE {self.folder}) && umount --lazy {self.folder} &&"
            f"cp --sparse=always {image} {image}.new && mv {image}.new {image}"
        )
        self.mount()


class Process:
    """`lock` is held by whoever harms it."""

    def __init__(self, cluster, name, host, argv, **env):
        self.cluster, self.name, self.host, self.argv, self.env = cluster, name, host, argv, env
        self.machine = host
        self.lock, self.child, self.data = (
            threading.Lock(),
            None,
            f"{cluster.folder}/data/{name.split('-')[0]}s/{name}",
        )

    def start(self):
        with open(f"{self.cluster.folder}/logs/{self.name}.log", "a") as log:
            self.child = subprocess.Popen(
                on(self.machine) + self.argv,
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                env=os.environ | self.env,
                start_new_session=True,
            )
        return self

    def signal(self, number):
        if self.child:
            self.child.send_signal(number)

    def kill(self):
        child, self.child = self.child, None
        if child:
            if child.poll() is not None:
                self.cluster.recorder.note("died", who=self.name, code=child.returncode)
            child.kill()
            child.wait()

    def copy_folder(self, label):
        """Of a store that runs, files may go while they are copied."""
        sh(
            f"rm -rf {self.data}.{label}; cp -a {self.data} {self.data}.{label} 2>/dev/null || mkdir -p {self.data}.{label}"
        )

    def put_back(self, label):
        """Its folder becomes that copy, or with none an empty one. The mark of its removal goes too."""
        sh(f"rm -rf {self.data}.removed")
        sh(f"rm -rf {self.data}" + (f" && cp -a {self.data}.{label} {self.data}" if label else ""))

    def copies(self):
        return [label for label in ("bootstrapped", "early", "old") if os.path.exists(f"{self.data}.{label}")]

    def revive(self):
        """As a service manager would; but it goes into the record."""
        if self.child and self.child.poll() is not None:
            self.kill()
            self.start()


class Cluster:
    """Each store's folder is copied when it is `bootstrapped`, and `early` in its first life, as machine images would be."""

    def __init__(self, folder, binary, stores, recorder, seed, flags, scenario):
        self.folder, self.binary, self.recorder, self.flags = folder, binary, recorder, flags.split()
        self.network, self.stores, self.last_host, self.seed = Network(scenario.is_flat), [], 0, seed
        self.random, self.ghosts, self.hub, self.mounts = random.Random(seed), [], [], []
        self.holders, self.bucket = [], None
        self.network.add(LAPTOP)
        [os.mkdir(f"{folder}/data/{kind}") for kind in ("stores", "workers", "mounts")]
        self.volume = Volume(f"{folder}/data/stores") if scenario.on_volume else None
        self.access = os.environ["TABLESTACK_CLUSTER"] = f"{folder}/keys/access.toml"
        initial = " ".join(f"--store {ip(host + 1)}:{PORT}" for host in range(stores))
        self.must(
            f"init --dir {folder}/keys {initial} --partitions {PARTITIONS}",
            f"--replicas={scenario.replicas}",
            *(f"--zone={zone}" for zone in scenario.zones),
        )
        for number in range(1, stores + 1):
            subprocess.run(
                self.new_store(f"--node {number}").argv + ["--bootstrap"], check=True, capture_output=True
            )
        for store in self.stores:
            store.copy_folder("bootstrapped")
        for store in self.stores:
            store.start()
        for store in self.stores:
            self.copy_early(store)
        self.workers = [self.new_worker(host).start() for host in WORKER_HOSTS]
        assert self.await_health(60), "the cluster did not form"

    def copy_early(self, store):
        time.sleep(self.random.uniform(0, 0.4))
        store.signal(signal.SIGSTOP)
        store.copy_folder("early")
        store.signal(signal.SIGCONT)

    def new_client(self, host, role="work"):
        argv = [sys.executable, "-B", f"{HERE}/load.py", role, self.folder, str(host), str(self.seed)]
        return Process(self, f"client-{host}", host, argv)

    def new_store(self, identity=None):
        host = self.last_host = self.last_host + 1
        self.network.add(host)
        argv = f"""store --config {self.folder}/keys/store.toml {identity or f"--join {ip(host)}:{PORT}"}
            --data {self.folder}/data/stores/store-{host} --sql-listen {ip(host)}:{SQL_PORT} --replica-threads 2
            --http-listen {ip(host)}:{HTTP_PORT} --timeout 300""".split()
        self.stores.append(
            Process(
                self,
                f"store-{host}",
                host,
                [self.binary, *argv, *self.flags],
                TABLESTACK_LOG="info,raft=warn,tablestack_store::replica_thread=debug",
            )
        )
        self.stores[-1].has_joined = bool(identity)
        return self.stores[-1]

    def new_worker(self, host):
        self.network.add(host)
        os.mkdir(scratch := f"{self.folder}/data/workers/worker-{host}")
        argv = f"""worker --cluster {self.folder}/keys/worker.toml --name worker-{host} --workers 50 --threads 2
            --python {sys.executable} --interpreters 32 --scratch {scratch}""".split()
        return Process(self, f"worker-{host}", host, [self.binary, *argv], HOST=str(host))

    def new_mount(self, number):
        os.makedirs(point := f"{self.folder}/data/mounts/{number}", exist_ok=True)
        argv = f"mount {point} --scratch {self.folder}/data/mounts --timeout 300".split()
        mount = Process(self, f"mount-{number}", HUB, [self.binary, *argv]).start()
        sh(f"timeout 60 sh -c 'until test -d {point}/reg; do sleep 0.1; done'")
        return mount

    def play(self, role):
        """Runs a client that ends by itself."""
        client = self.new_client(self.stores[0].host, role).start()
        assert client.child.wait(400) == 0, f"see logs/{client.name}.log"

    def start_clients(self):
        self.mounts = self.mounts or [self.new_mount(number) for number in range(2)]
        self.hub = [self.new_client(HUB, role).start() for role in ("work", "use_mounts", "overwrite")]
        for store in self.stores:
            store.client = self.new_client(store.host).start()

    def clients(self):
        return self.hub + [store.client for store in self.stores]

    def stop_clients(self, clients):
        """They finish the calls that they have begun."""
        [it.revive() for it in clients]
        signs = {f"{self.folder}/stop-{client.host}" for client in clients}
        [open(sign, "w").close() for sign in signs]
        for client in clients:
            try:
                client.child.wait(120)
                client.child = None
            except subprocess.TimeoutExpired:
                why = "a call had not returned two minutes after the end"
                self.recorder.note("hang", "error", who=client.name, why=why)
                client.kill()
        [os.remove(sign) for sign in signs]

    def kill_clients(self):
        """With the commands that they have started."""
        for client in self.clients():
            if child := client.child:
                client.kill()
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGKILL)

    def kill_mounts(self):
        for number, mount in enumerate(self.mounts):
            mount.kill()
            sh(f"umount --lazy {self.folder}/data/mounts/{number} 2>/dev/null || true")
        self.mounts = []

    def expect(self, check, what, seen, *allowed, **details):
        """Records something that was seen once, and what the documents allow."""
        self.recorder.note("sight", check=check, what=what, seen=seen, allowed=allowed, **details)

    def expect_exit(self, check, command, *codes, **options):
        done = self.run(command, **options)
        self.expect(check, f"the exit code of `{command}`", done.returncode, *codes, said=done.stderr[-400:])
        return done

    def voters(self):
        """Each partition's stores."""
        rows = self.rows("select partition_id, node from replicas where role in ('leader', 'follower')")
        return {
            int(partition): [store for store in self.stores if [partition, store.name] in rows]
            for partition, _ in rows
        }

    def list_stores(self):
        """Keeps the access files current, as the runbook says; but removed stores that run again are still in them."""
        listed = [store for store in self.ghosts + self.stores if store.has_joined]
        stores = json.dumps([f"{ip(store.host)}:{PORT}" for store in listed])
        paths = [f"{self.folder}/keys/{name}.toml" for name in ("access", "worker", "observer", "revoked")]
        for path in filter(os.path.exists, paths):
            text = re.sub(r"stores = \[[^]]*\]", f"stores = {stores}", open(path).read())
            with open(os.open(path + ".new", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
                file.write(text)
            os.rename(path + ".new", path)

    def run(self, command, *more, limit=600, machine=HUB, **options):
        argv = [*on(machine), self.binary, *command.split(), *more]
        try:
            return subprocess.run(argv, capture_output=True, text=True, timeout=limit, **options)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(argv, 124, "", f"it had not ended after {limit} s")

    def must(self, command, *more):
        done = self.run(command, *more)
        assert done.returncode == 0, f"{command}: {done.stderr}"
        return done.stdout

    def insist(self, command, limit=300):
        """Repeats a command for as long as it says that the cluster is unavailable, and records its end."""
        id, deadline = self.recorder.begin("command", command=command), time.monotonic() + limit
        while (done := self.run(command, limit=limit)).returncode == 3 and time.monotonic() < deadline:
            time.sleep(0.5)
        self.recorder.end(id, "error" if done.returncode else "ok", why=(done.stdout + done.stderr)[-1500:])
        return done.returncode == 0

    def rows(self, query, limit=120):
        """As text. It raises if the query is not answered in that time."""
        deadline = time.monotonic() + limit
        while (done := self.run("sql --format csv", query)).returncode:
            assert time.monotonic() < deadline, f"{query}: {done.stderr}"
            time.sleep(0.5)
        return list(csv.reader(done.stdout.splitlines()))[1:]

    def await_health(self, seconds):
        deadline = time.monotonic() + seconds
        while (status := self.run("status --timeout 2")).returncode and time.monotonic() < deadline:
            time.sleep(0.2)
        self.status = status.stdout + status.stderr
        return status.returncode == 0
