"""The faults, and a round of them. At most one disk is harmed between two healthy `status`es."""

import collections
import contextlib
import filecmp
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import HERE, HUB, LAPTOP, PORT, Process, ip, sh
from judge import ROOM_S, STALL_S

STORE = [
    "kill",
    "vanish",
    "pause",
    "stutter",
    "limp",
    "starve",
    "isolate",
    "unplug",
    "one_way",
    "one_way_dial",
    "dead_link",
    "lossy",
]
OTHER = [
    "split",
    "tangle",
    "kill_worker",
    "pause_worker",
    "cut_worker",
    "cut_then_pause",
    "limp_and_kill_worker",
    "worker_partial",
    "kill_client",
    "pause_client",
]
DISK = [
    "empty_disk",
    "old_disk",
    "torn_disk",
    "first_disk",
    "old_majority",
    "kill_all",
    "second_restart",
    "one_stays_away",
]  # At most one of these in a round.
ALL = STORE + OTHER + DISK
SPECIAL = [
    "bootstrap_majority",
    "early_majority",
    "greedy_query",
    "broken_worker",
    "damaged_disk",
    "rot_and_rebuild",
    "slow_link",
    "slow_worker",
    "hung_disk",
    "two_down",
    "full_disk",
    "sabotage",
    "late_restart",
    "frozen_twin",
    "unplugged_twin",
    "rot_in_drain",
    "slow_client",
    "one_short",
    "giant_task",
    "map_down",
    "root_down",
    "old_majority_of_five",
    "cut_in_rebuild",
    "full_in_rebuild",
    "wipe_in_rebuild",
]  # Dealt only by --only.
RECOVERY_S, CATCH_UP_S = 120, 300
EXCUSED_S = 15  # The runbook says "about 12 seconds".


def packets(sources, targets):
    return [f"ip saddr {ip(a)} ip daddr {ip(b)}" for a in sources for b in targets if a != b]


def between(one, other):
    return packets(one, other) + packets(other, one)


class Fault:
    """Each method harms `store` or whom it draws, lets that last, and takes it away.

    Beside one that is `solo` nothing else is wrong, so more is demanded. It lasts long, and aims at a real program.
    """

    def __init__(self, cluster, name, store, seed, stretch=1, solo=False):
        self.stretch, self.solo = stretch, solo
        self.cluster, self.name, self.store, self.random = cluster, name, store, random.Random(seed)
        self.others = [other for other in cluster.stores if other is not store]
        self.random.shuffle(self.others)
        self.worker = self.random.choice(cluster.workers)

    def run(self):
        time.sleep(self.random.uniform(0, 2))
        getattr(self, self.name)()

    def seconds(self):
        spans = [(12, 14)] if self.solo else [(0.1, 1), (1, 4), (1, 4), (4, 7), (9, 13)]
        return self.stretch * self.random.uniform(*self.random.choice(spans))

    def last(self):
        time.sleep(self.seconds())

    @contextlib.contextmanager
    def noted(self, *harmed, **fields):
        id = self.cluster.recorder.begin(
            "fault", name=self.name, harmed=[it.host for it in harmed], solo=self.solo, **fields
        )
        yield
        self.cluster.recorder.end(id)

    @contextlib.contextmanager
    def dropping(self, matches):
        self.cluster.network.drop(key := object(), matches)
        yield
        self.cluster.network.drop(key, [])

    def cut(self, matches, *harmed, **fields):
        with self.dropping(matches), self.noted(*harmed, **fields):
            self.last()

    def alone(self, node, but=()):
        """Also from machines that do not exist yet."""
        spared = ", ".join(map(ip, [node.host, *but]))
        return [
            f"ip {a} {ip(node.host)} ip {b} != {{ {spared} }}"
            for a, b in itertools.permutations(["saddr", "daddr"])
        ]

    def restart(self, node, meanwhile):
        with node.lock, self.noted(node):
            if node.child:
                node.kill()
                meanwhile()
                node.start()

    def freeze(self, node, meanwhile):
        with node.lock, self.noted(node):
            node.signal(signal.SIGSTOP)
            meanwhile()
            node.signal(signal.SIGCONT)

    def kill(self):
        self.restart(self.store, self.last)

    def vanish(self):
        """As when a machine loses power: no connection is closed."""
        with self.dropping(self.alone(self.store)):
            self.kill()

    def pause(self):
        self.freeze(self.store, self.last)

    def stutter(self):
        for _ in range(5):
            self.freeze(self.store, lambda: time.sleep(self.random.uniform(0.5, 1.6)))
            time.sleep(self.random.uniform(0.02, 0.5))

    def throttle(self, seconds, stopped, running):
        with self.store.lock, self.noted(self.store):
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                self.store.signal(signal.SIGSTOP), time.sleep(self.random.uniform(*stopped))
                self.store.signal(signal.SIGCONT), time.sleep(self.random.uniform(*running))

    def limp(self):
        """Each pause is too short for an election."""
        self.throttle(self.seconds(), (0.45, 0.55), (0.05, 0.05))

    def starve(self):
        """It gets a tenth of the time, in small slices, as on a host that withholds its processors."""
        self.throttle(self.seconds() * 1.5, (0.02, 0.16), (0.005, 0.015))

    def rolling_restart(self):
        """As the runbook says."""
        with self.noted(*self.cluster.stores):
            time.sleep(3)
            for store in self.cluster.stores:
                store.signal(signal.SIGTERM)
                store.child.wait(60)
                store.start()
                self.cluster.await_health(RECOVERY_S)

    def isolate(self):
        """From the stores and their clients. The hub still reaches it, and so may workers."""
        but = [HUB] + [worker.host for worker in self.cluster.workers if self.random.random() < 0.5]
        self.cut(self.alone(self.store, but), self.store, isolated=self.store.host)

    def unplug(self):
        self.cut(self.alone(self.store), self.store, isolated=self.store.host)

    def sides(self):
        sides = [[self.store.host], [other.host for other in self.others[: self.random.choice([1, 99])]]]
        return sides[:: self.random.choice([1, -1])]

    def one_way(self):
        self.cut(packets(*self.sides()), self.store)

    def one_way_dial(self):
        """Connections that one side opens are dead, and the other side's work, as behind a firewall."""
        self.cut([f"{match} tcp dport {PORT}" for match in packets(*self.sides())], self.store)

    def dead_link(self):
        self.cut(between([self.store.host], [self.others[0].host]), self.store)

    def lossy(self):
        loss = f"numgen random mod 100 < {self.random.choice([3, 10, 30])}"
        self.cut([f"{match} {loss}" for match in self.alone(self.store)], self.store)

    def split(self):
        nodes = self.cluster.stores + self.cluster.workers
        side = [node.host for node in nodes if self.random.random() < 0.5]
        self.cut(between(side, [node.host for node in nodes if node.host not in side]), *nodes)

    def tangle(self):
        pairs = itertools.permutations([store.host for store in self.cluster.stores], 2)
        dead = [f"{packets([a], [b])[0]} tcp dport {PORT}" for a, b in pairs if self.random.random() < 0.35]
        self.cut(dead, *self.cluster.stores)

    @contextlib.contextmanager
    def aimed(self):
        """Starts a program. Its worker and its partition's leader become the victims. Then it must run again."""
        if not self.solo:
            yield
            return
        cluster, job = self.cluster, f"aimed-{self.cluster.recorder.new_id()}"
        program = f"{sys.executable} -BS {HERE}/program.py {cluster.folder}/record/runs.jsonl {job} 120 0 0"
        assert cluster.insist(f"exec --no-wait --name {job} -- {program}")

        def await_attempt(attempt):
            for _ in range(60):
                if (
                    found
                    := cluster.rows(f"""select w.node, p.leader from leases l join workers w on w.worker = l.worker
                        join partitions p on p.partition_id = l.partition_id where l.job = '{job}' and l.attempt >= {attempt}""")
                ):
                    time.sleep(2)
                    return found[0]
                time.sleep(1)

        nodes = {node.name: node for node in cluster.workers + cluster.stores}
        self.worker, self.store = (nodes[name] for name in await_attempt(1))
        yield
        await_attempt(2)
        cluster.insist(f"job cancel {job}")
        cluster.recorder.note("aimed", task=job)

    def kill_worker(self):
        with self.aimed():
            self.restart(self.worker, self.last)

    def pause_worker(self):
        self.freeze(self.worker, lambda: time.sleep(self.random.choice([3, 6, 12])))

    def cut_worker(self):
        with self.dropping(self.alone(self.worker)), self.noted(self.worker):
            time.sleep(self.random.choice([3, 6, 12]))

    def cut_then_pause(self):
        """It is paused just before it would have stopped its tasks."""
        with self.aimed(), self.worker.lock, self.dropping(self.alone(self.worker)), self.noted(self.worker):
            time.sleep(self.random.uniform(2.5, 3.8))
            self.worker.signal(signal.SIGSTOP), time.sleep(9)
            self.worker.signal(signal.SIGCONT)

    def limp_and_kill_worker(self):
        with self.aimed():
            self.restart(self.worker, lambda: None)
            self.throttle(18, (0.45, 0.55), (0.05, 0.05))

    def broken_worker(self):
        """Its scratch folder is gone, as when a disk is unmounted."""
        with self.worker.lock, self.noted(self.worker):
            os.rename(self.worker.data, self.worker.data + ".away")
            self.last()
            sh(f"rm -rf {self.worker.data}; mv {self.worker.data}.away {self.worker.data}")

    def greedy_query(self):
        """An observer asks for more rows than any memory holds. Any answer will do, but no store may end."""
        query = "select distinct id from tasks where partition_id = 1 order by id limit 9999999999999999"
        with self.noted():
            self.cluster.run(
                f"--cluster {self.cluster.folder}/keys/observer.toml --timeout 3 sql", query, limit=20
            )
            time.sleep(2)

    def worker_partial(self):
        self.cut(between([self.worker.host], [self.store.host]), self.worker)

    def kill_client(self):
        with self.store.lock, self.noted():
            if self.store.client.child:
                self.store.client.kill()
                self.store.client.start()

    def pause_client(self):
        """Its calls are repeated long after they were first sent."""
        with self.store.lock, self.noted():
            self.store.client.signal(signal.SIGSTOP)
            self.last()
            self.store.client.signal(signal.SIGCONT)

    def shelve(self, store, restore, only=True):
        """The folder that is taken out is kept, as a later fault's old copy."""
        os.rename(store.data, store.data + ".out")
        if restore:
            os.rename(store.data + ".old", store.data)
        sh(f"rm -rf {self.cluster.folder}/data/stores/*.old" if only else f"rm -rf {store.data}.old")
        os.rename(store.data + ".out", store.data + ".old")

    def back_up(self, store):
        sh(f"rm -rf {self.cluster.folder}/data/stores/*.old")
        self.freeze(store, lambda: store.copy_folder("old"))

    def empty_disk(self):
        self.restart(self.store, lambda: self.shelve(self.store, False))

    def old_disk(self):
        kept = [store for store in self.cluster.stores if os.path.exists(store.data + ".old")]
        if kept and self.random.random() < 0.6:
            self.store = kept[0]
        else:
            self.back_up(self.store)
            self.last()
        self.restart(self.store, lambda: self.shelve(self.store, True))

    def torn_disk(self):
        """The copy is made file by file, while the store runs."""
        sh(f"rm -rf {self.cluster.folder}/data/stores/*.old")
        with self.store.lock:
            self.store.copy_folder("old")
        self.last()
        self.restart(self.store, lambda: self.shelve(self.store, True))

    def first_disk(self):
        """A copy from before its first start, or from its first second."""
        labels = [label for label in self.store.copies() if label != "old"] or [None]
        self.restart(self.store, lambda: self.store.put_back(self.random.choice(labels)))

    def bootstrap_majority(self):
        self.old_majority("bootstrapped")

    def early_majority(self):
        self.old_majority("early")

    def old_majority(self, label="old"):
        """Writes are on A and B only. Then B is rolled back and A is cut off, while C is let back."""
        a, b, c = self.others[0], self.store, self.others[1]
        if label not in b.copies() or label == "old":
            self.back_up(b)
            label = "old"
        time.sleep(2)
        with contextlib.ExitStack() as later:
            with self.dropping(self.alone(c)), self.noted(c):
                time.sleep(3)
                later.enter_context(self.dropping(self.alone(a)))
                later.enter_context(self.noted(a, isolated=a.host))
                self.restart(b, lambda: b.put_back(label))
            time.sleep(8 if self.solo else 5)

    def old_majority_of_five(self):
        """Writes are on three of five replicas. Two of those lose them and the third is cut off, while the rest are let back."""
        keeper, *absent = self.others[:3]
        losers = [self.store, self.others[3]]
        sh(f"rm -rf {self.cluster.folder}/data/stores/*.old")
        for store in losers:
            self.freeze(store, lambda: store.copy_folder("old"))
        with contextlib.ExitStack() as later:
            with self.dropping([it for store in absent for it in self.alone(store)]), self.noted(*absent):
                time.sleep(4)
                later.enter_context(self.dropping(self.alone(keeper)))
                later.enter_context(self.noted(keeper, isolated=keeper.host))
                for store in losers:
                    self.restart(store, lambda: store.put_back(self.random.choice([*store.copies(), None])))
            time.sleep(8)

    def frozen_twin(self):
        self.twin(frozen=True)

    def unplugged_twin(self):
        self.twin(frozen=False)

    def twin(self, frozen):
        """Another machine takes over a store's address, with an empty folder or a copy, and the first is not stopped.

        That one then comes back for just one other store, which is cut off from the rest. Both sides have two of three.
        """
        cluster, first, other = self.cluster, self.store, self.others[0]
        argv = [f"{first.data}.twin" if word == first.data else word for word in first.argv]
        twin = Process(cluster, f"twin-{first.host}", first.host, argv, **first.env)
        twin.machine = 1000 + len(cluster.network.hosts)
        way_back = f"from {ip(other.host)} to {ip(first.host)} table 1"
        with first.lock:
            first.signal(signal.SIGSTOP)
            if self.random.random() < 0.5:
                first.copy_folder("twin")
            cluster.network.add(first.host, twin.machine)
            with self.noted(first, isolated=first.host):
                first.signal(signal.SIGSTOP if frozen else signal.SIGCONT)
                twin.start()
                time.sleep(2)
                cluster.expect("recovers", "whether a twin recovers", cluster.await_health(RECOVERY_S), True)
                with self.dropping(self.alone(other, [first.host])):
                    sh(f"ip route replace {ip(first.host)} dev v{first.host} table 1; ip rule add {way_back}")
                    with self.noted(other, isolated=other.host):
                        first.signal(signal.SIGCONT)
                        self.last()
                    sh(f"ip rule del {way_back}")
            twin.kill()
            sh(f"ip route replace {ip(first.host)} dev v{first.host}")
            time.sleep(3)
            # A store that learns of its replacement must give way. Any other end is unasked.
            with open(f"{cluster.folder}/logs/{first.name}.log") as log:
                has_ended = first.child.poll() == 1
                last_run = log.read().rpartition(" listening ")[2]
                if has_ended and "\nerror: another process acts as holder" in last_run:
                    first.child = None
            first.kill()
            if self.random.random() < 0.5:
                first.put_back("twin")
            sh(f"rm -rf {first.data}.twin")
            first.start()

    def second_restart(self, count=1, is_late=False):
        """While one store is dead, others restart with their disks intact. The dead one may come back empty."""
        with self.locked() as stores, self.noted(*stores):
            if self.store not in stores:
                return
            others = [store for store in self.others if store in stores][:count]
            self.store.kill()
            time.sleep(EXCUSED_S if is_late else self.random.uniform(0, 4))
            [store.kill() for store in others]
            [store.start() for store in others]
            restarted = [store.host for store in others]
            with self.noted(self.store, restarted=restarted, is_late=is_late, stores=len(stores)):
                self.last()
            if self.random.random() < 0.5:
                self.store.put_back(None)
            self.store.start()

    def one_stays_away(self):
        self.second_restart(len(self.others))

    def late_restart(self):
        self.second_restart(self.random.randint(1, len(self.others)), is_late=True)

    def long_absence(self):
        """Afterwards it records, each second, in which partitions the store lacks what was committed ten looks before."""
        cluster, goals, calm = self.cluster, collections.deque(maxlen=10), 0
        self.restart(self.store, lambda: time.sleep(45 * self.stretch))
        deadline = time.monotonic() + CATCH_UP_S * self.stretch
        while calm < 15 and time.monotonic() < deadline:
            goals.append(dict(cluster.rows("select partition_id, committed from partitions")))
            time.sleep(1)
            status = cluster.run("status --timeout 2").returncode
            has = cluster.rows(
                f"select partition_id, applied + lag - missing from replicas where node = '{self.store.name}'"
            )
            assert has, "the store has no replicas"
            behind = [
                partition for partition, entries in has if int(entries or 0) < int(goals[0][partition] or 0)
            ]
            cluster.recorder.note("progress", status=status, behind=behind)
            calm = 0 if behind else calm + 1

    @contextlib.contextmanager
    def locked(self):
        """All stores that run."""
        with contextlib.ExitStack() as locks:
            yield [
                store
                for store in list(self.cluster.stores)
                if locks.enter_context(store.lock) and store.child
            ]

    def kill_all(self, meanwhile=None):
        with self.locked() as stores, self.noted(*stores):
            [store.signal(signal.SIGSTOP) for store in stores]
            [store.kill() for store in stores]
            if meanwhile:
                meanwhile(stores)
            elif self.store in stores and self.random.random() < 0.6:
                self.shelve(self.store, os.path.exists(self.store.data + ".old"))
            for store in self.random.sample(stores, len(stores)):
                time.sleep(self.random.uniform(0, 1))
                store.start()

    def power_cut(self):
        """All stores' folders lose what was not synced. They are killed just before, so that none sees its disk fail."""
        with self.locked() as stores, self.noted(*stores):
            [store.revive() for store in stores]
            [store.signal(signal.SIGKILL) for store in stores]
            self.cluster.volume.cut_power()
            [store.child.wait() for store in stores]
            self.cluster.volume.restore_power()
            [store.start() for store in stores]

    def flip_bits(self, top, files):
        """In the larger files."""
        paths = [f"{folder}/{name}" for folder, _, names in os.walk(top) for name in names]
        paths = [path for path in paths if os.stat(path).st_blocks > 64]
        for path in self.random.sample(paths, min(len(paths), files)):
            with open(path, "r+b") as file:
                for _ in range(3):
                    with contextlib.suppress(OSError, IndexError):  # Only holes are left from there on.
                        start = self.random.randrange(os.stat(path).st_size)
                        place = os.lseek(file.fileno(), start, os.SEEK_DATA)
                        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 4]), place)

    def rot_content(self, store):
        for part in ("blob_logs", "volumes"):
            self.flip_bits(f"{store.data}/{part}", 99)

    def damaged_disk(self):
        """Bits flip, always on the same store, since damage may go unseen for a while."""
        store = self.cluster.stores[0]
        self.restart(store, lambda: self.flip_bits(store.data, 6))

    def rot_and_rebuild(self):
        """One store lags, and bits flip in the first one's blob logs and volumes. A third is then down until it is replaced."""
        rotten = self.cluster.stores[0]
        lagging, crashed = self.random.sample(self.cluster.stores[1:], 2)
        with self.noted(lagging, crashed):
            lagging.signal(signal.SIGSTOP)
            time.sleep(5)
            self.freeze(rotten, lambda: self.rot_content(rotten))
            crashed.kill()
            lagging.signal(signal.SIGCONT)
            time.sleep(20)
            crashed.start()

    def rot_in_drain(self):
        """Bits flip in the first store's blob logs and volumes, just as another's replicas begin to move."""
        rotten, drained = self.cluster.stores[0], self.random.choice(self.cluster.stores[1:])
        with self.noted(drained), ThreadPoolExecutor() as pool:
            pool.submit(self.cluster.insist, f"node drain {drained.name}")
            time.sleep(self.random.uniform(0, 1))
            self.freeze(rotten, lambda: self.rot_content(rotten))
        self.cluster.insist(f"node undrain {drained.name}")
        self.cluster.insist("node settle")

    @contextlib.contextmanager
    def rebuilding(self):
        """A store is dead. The block begins when a copy of one of its replicas is under way, and is given the store that takes it."""
        cluster, deadline = self.cluster, time.monotonic() + RECOVERY_S
        cluster.insist("node settle")
        with self.noted(self.store):
            self.store.kill()
            query = f"select node from replicas where not voter and node <> '{self.store.name}'"
            while not (takers := cluster.rows(query)):
                assert time.monotonic() < deadline, "no rebuild has begun"
            time.sleep(self.random.uniform(0, 1.5))
            yield next(store for store in cluster.stores if [store.name] in takers)
            time.sleep(5)
            self.store.start()

    def cut_in_rebuild(self):
        with self.rebuilding():
            self.power_cut()

    def full_in_rebuild(self):
        with self.rebuilding():
            Fault(self.cluster, "full_disk", self.store, self.random.random(), solo=True).full_disk()

    def wipe_in_rebuild(self):
        """The store that takes the copy comes back empty, or as it was in the middle of that copy."""
        with self.rebuilding() as taker:
            self.back_up(taker)
            time.sleep(self.random.uniform(1, 6))
            self.restart(taker, lambda: taker.put_back(self.random.choice(["old", None])))

    def narrow(self, node, rate, meanwhile=None):
        """Its link is sound, but slow in both directions."""
        ends = [("tc", f"v{node.host}"), (f"tc -n h{node.host}", "eth0")]
        with self.noted(node):
            [
                sh(f"{tc} qdisc add dev {link} root tbf rate {rate} burst 32k latency 50ms")
                for tc, link in ends
            ]
            (meanwhile or self.last)()
            [sh(f"{tc} qdisc del dev {link} root") for tc, link in ends]

    def slow_link(self):
        self.narrow(self.store, "8mbit")

    def slow_worker(self):
        self.narrow(self.worker, "8mbit")

    def slow_client(self):
        cluster, path = self.cluster, f"{self.cluster.folder}/data/slow"

        def transfer():
            for command in (f"fs put --force {path} /slow", f"fs get /slow {path}.back"):
                cluster.expect_exit("transfer", command, 0, machine=LAPTOP)
            is_same = os.path.exists(f"{path}.back") and filecmp.cmp(path, f"{path}.back", shallow=False)
            cluster.expect("transfer", "whether the file came back", is_same, True)

        sh(f"head -c 24M /dev/urandom > {path}; rm -f {path}.back")
        cluster.insist(f"fs put --force {path} /slow")
        self.narrow(Process(cluster, "laptop", LAPTOP, []), "8mbit", transfer)

    def giant_task(self):
        """One task writes very many files, which take effect in one piece."""
        name = f"giant-{self.cluster.recorder.new_id()}"
        writes = [dict(path=f"/{name}/{n}", bytes=1) for n in range(100_000)]
        with open(path := f"{self.cluster.folder}/data/{name}.jsonl", "w") as file:
            print(json.dumps(dict(id="giant", sim=dict(writes=writes))), file=file)
        with self.noted():
            self.cluster.insist(f"run {path} --name {name}")
            self.cluster.insist(f"fs rm --recursive /{name}")

    def hung_disk(self):
        """No sync of one store returns."""
        calls = "fsync,fdatasync"
        command = f"strace -f -o /dev/null -e trace={calls} -e inject={calls}:delay_enter=100s -p"
        with self.store.lock, self.noted(self.store):
            tracer = subprocess.Popen(
                [*command.split(), str(self.store.child.pid)], stderr=subprocess.DEVNULL
            )
            self.last()
            assert tracer.poll() is None, "strace cannot attach"
            tracer.kill()
            tracer.wait()

    def two_down(self, partition=None):
        """Among five stores, some partitions lose their majority, and the others keep it."""
        cluster, voters, name = self.cluster, self.cluster.voters(), self.cluster.recorder.new_id()
        pair = (self.store, self.others[0])
        if partition is not None:
            pair = self.random.sample(voters[partition], 2)
        down = [partition for partition, stores in voters.items() if set(pair) <= set(stores)]
        paths = [f"/{name}-{n}/file" for n in range(24)]
        [cluster.insist(f"fs put {HERE}/program.py {path}") for path in paths]
        job = "".join(json.dumps(dict(id=str(n), group=str(n), sim={})) + "\n" for n in range(40))

        def outage():
            with self.noted(down=down), ThreadPoolExecutor(len(paths)) as pool:
                lasting = pool.submit(self.last)
                time.sleep(STALL_S)  # For a new leader of the map, and for that to call both silent.
                if 0 not in down:  # It has the list of jobs.
                    code = cluster.run(f"run - --name {name}", input=job, limit=30).returncode
                    shown = cluster.run(f"--timeout 3 job show {name}")
                    said = shown.stdout + shown.stderr
                    cluster.expect("others-go-on", "a new job's exit code", code, 0, down=down, said=said)
                reads = pool.map(lambda path: cluster.run(f"--timeout 5 fs get {path} -"), paths)
                is_read = any(done.returncode == 0 for done in reads)
                cluster.expect("others-go-on", "whether any file is read", is_read, True, down=down)
                lasting.result()

        self.restart(pair[0], lambda: self.restart(pair[1], outage))

    def map_down(self):
        self.two_down(0)

    def root_down(self):
        self.two_down(1)

    @contextlib.contextmanager
    def deleting(self):
        """Gives what to do once the stores are short of room."""
        cluster, name = self.cluster, self.cluster.recorder.new_id()
        sh(f"head -c 3M /dev/urandom > {(path := f'{cluster.folder}/data/{name}')}")
        cluster.insist(f"fs put {path} /{name}/old")

        def look():
            cluster.expect_exit("deleting", f"--timeout 3 fs put {path} /{name}/new", 1, 3)
            cluster.expect_exit("deleting", f"fs get /{name}/old {path}.back", 0)
            cluster.expect_exit("deleting", f"fs rm /{name}/old", 0)

        yield look
        time.sleep(ROOM_S)
        cluster.insist(f"fs put {path} /{name}/new")

    def one_short(self):
        """One store finds less room than its reserve, which is raised for that. It may still catch up."""
        store, free = self.store, shutil.disk_usage(self.store.data).free
        with self.deleting() as look, store.lock, self.noted(store):
            store.kill()
            store.argv += ["--disk-reserve", f"{free * 5 // 4 >> 20}M"]
            store.start()
            self.last()
            look()
            store.kill()
            del store.argv[-2:]
            store.start()

    def full_disk(self):
        """The stores' volume is filled down to their reserve, and then to its last byte, at which they may end."""
        folder = self.cluster.volume.folder
        with self.deleting() as look, self.locked() as stores, self.noted(*stores):
            sh(f"fallocate --length {shutil.disk_usage(folder).free - (800 << 20)} {folder}/filler-1")
            time.sleep(6)
            look()
            sh(f"! fallocate --length 20G {folder}/filler-2 2>/dev/null")  # It keeps all that it got.
            time.sleep(6)
            sh(f"rm {folder}/filler-*")
            time.sleep(2)
            for store in stores:
                if store.child.poll() is not None:
                    self.cluster.recorder.note("ended_by_disk", who=store.name)
                    store.start()

    def sabotage(self):
        """Beyond the promises: all disks are rolled back. The checks must fail."""
        self.kill_all(lambda stores: [store.copy_folder("old") for store in stores])
        time.sleep(8)
        self.kill_all(lambda stores: [self.shelve(store, True, only=False) for store in stores])


class Stuck(Exception):
    """The cluster has not recovered, so nothing more can be done to it."""


@contextlib.contextmanager
def round_of(cluster, names):
    id = cluster.recorder.begin("round", names=names)
    yield
    healed, recovered = time.monotonic(), False
    while not recovered and time.monotonic() < healed + RECOVERY_S:
        for node in cluster.stores + cluster.holders + cluster.workers:
            if node.lock.acquire(blocking=False):
                node.revive()
                node.lock.release()
        recovered = cluster.await_health(10)
    cluster.recorder.end(
        id, "ok" if recovered else "error", healed=healed, why=cluster.status * (not recovered)
    )
    if not recovered:
        raise Stuck


def inflict(cluster, names, draw, stretch=1, solo=False):
    stores = list(cluster.stores)
    if solo:  # One that was harmed a moment ago may lead nothing.
        leaders = [
            name
            for (name,) in cluster.rows(
                "select leader from partitions where kind = 'work' and leader is not null"
            )
        ]
        stores = [store for store in stores if store.name in leaders] or stores
    faults = [
        Fault(cluster, name, stores[int(draw.random() * len(stores))], draw.random(), stretch, solo)
        for name in names
    ]
    with round_of(cluster, names), ThreadPoolExecutor() as pool:
        list(pool.map(Fault.run, faults))
