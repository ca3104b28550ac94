#!/usr/bin/env python3
"""A psycopg query, on a connection made from `sql --url`, is under way when its store's machine loses power. The machine is back
after 5 s. The query should end, with an error, within 60 s. Needs psycopg. CONTROL=1 lets the dying store close its connections.
"""

# ---- the rig: one network namespace for each machine, all inside namespaces that end with this script (needs root, ip, nft) ----
import collections
import csv
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

T = os.path.abspath(os.environ.get("TABLESTACK", "target/release/tablestack"))
CONTROL = os.environ.get("CONTROL") == "1"
CORES = sorted(os.sched_getaffinity(0))
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def sh(script, stdin=None):
    subprocess.run(script, shell=True, check=True, input=stdin, text=True)


def within(seconds, test, pause=0.2):
    end = time.time() + seconds
    while not (found := test()) and time.time() < end:
        time.sleep(pause)
    return found


def until(test, what, seconds=60, pause=0.2):
    found = within(seconds, test, pause)
    assert found, f"never saw that {what}"
    return found


def ip(host):
    return f"10.7.{host // 250}.{host % 250 + 1}"


class Node:
    def __init__(self, cluster, name, host, words, zone="", cores=None):
        self.cluster, self.name, self.host, self.words, self.zone, self.cores = (
            cluster,
            name,
            host,
            words,
            zone,
            cores,
        )
        self.data, self.log, self.child, self.env = (
            f"{cluster.folder}/{name}",
            f"{cluster.folder}/{name}.log",
            None,
            {},
        )

    def start(self):
        pin = ["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []
        with open(self.log, "a") as log:
            argv = [*pin, "nsenter", f"--net=/run/netns/h{self.host}", T, *self.words]
            self.child = subprocess.Popen(
                argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | self.env
            )
        return self

    def signal(self, number):
        self.child.send_signal(number)

    def kill(self):
        self.child.kill(), self.child.wait()

    def cpu(self):
        fields = open(f"/proc/{self.child.pid}/stat").read().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / 100


class Cluster:
    def __init__(self, folder):
        self.folder, self.stores, self.holders, self.workers, self.hosts, self.rules = (
            folder,
            [],
            [],
            [],
            0,
            {},
        )
        os.environ["TABLESTACK_CLUSTER"] = f"{folder}/access.toml"
        sh(
            "mount -t tmpfs none /run && mkdir /run/netns && ip link set lo up && ip address add 10.7.255.1 dev lo"
        )
        sh("echo 1 > /proc/sys/net/ipv4/ip_forward")  # Of this script's own network namespace.

    def machine(self):
        host = self.hosts = self.hosts + 1
        sh(
            f"ip netns add h{host} && ip link add v{host} up type veth peer eth0 netns h{host} && ip route add {ip(host)} dev v{host} && ip -n h{host} -batch -",
            f"link set lo up\nlink set eth0 up\naddress add {ip(host)} dev eth0\nroute add default via 10.7.255.1 dev eth0 onlink\n",
        )
        return host

    def drop(self, key, matches):
        self.rules[key] = matches
        rules = "".join(f"{match} drop\n" for matches in self.rules.values() for match in matches)
        chains = "".join(
            f"chain {it} {{ type filter hook {it} priority 0;\n{rules}}}\n" for it in ("prerouting", "output")
        )
        sh("nft -f -", f"flush ruleset\ntable ip t {{\n{chains}}}\n")

    def around(self, nodes):
        """The packets between these nodes' machines and all others."""
        inside = "{ " + ", ".join(sorted({ip(it.host) for it in nodes})) + " }"
        return [f"ip saddr {inside} ip daddr != {inside}", f"ip daddr {inside} ip saddr != {inside}"]

    def start(self, zones, init="", flags="", cores=lambda number: None, prepare=lambda store: None):
        self.flags, hosts = flags.split(), [self.machine() for _ in zones]
        places = [f"--store={ip(host)}:7400" for host in hosts] + [
            f"--zone={zone}" for zone in zones if any(zones)
        ]
        self.said_at_init = self.run(f"init --dir {self.folder} {init}", *places)
        for number, (host, zone) in enumerate(zip(hosts, zones), 1):
            store = self.new_store(host, zone, [f"--node={number}"], cores(number))
            self.run("", *store.words, "--bootstrap")
            prepare(store)
        [it.start() for it in self.stores]
        until(self.is_healthy, "the cluster formed", 90)
        return self

    def new_store(self, host, zone, identity, cores):
        name = f"store-{len(self.stores) + 1}"
        words = [
            "store",
            f"--config={self.folder}/store.toml",
            f"--data={self.folder}/{name}",
            *identity,
            *self.flags,
        ]
        self.stores.append(Node(self, name, host, words, zone, cores))
        return self.stores[-1]

    def join(self, zone="", cores=None):
        host = self.machine()
        store = self.new_store(
            host, zone, [f"--join={ip(host)}:7400"] + [f"--zone={zone}"] * bool(zone), cores
        ).start()
        until(
            lambda: f"{ip(host)}:7400" in self.run("node list", check=False).stdout,
            "a store joined",
            pause=0.05,
        )
        return store

    def holder(self, zone="", flags="", cores=None, host=None):
        name, host = f"holder-{len(self.holders) + 1}", host or self.machine()
        self.run(f"credentials issue holder {name}")
        words = f"holder --cluster {self.folder}/{name}.toml --name {name} --data {self.folder}/{name} --address {ip(host)}:{8000 + len(self.holders)} {flags}"
        self.holders.append(
            Node(self, name, host, words.split() + [f"--zone={zone}"] * bool(zone), zone, cores)
        )
        return self.holders[-1]

    def worker(self, zone="", flags="", cores=None, host=None):
        name = f"worker-{len(self.workers) + 1}"
        words = f"worker --cluster {self.folder}/worker.toml --name {name} --scratch {self.folder} {flags}"
        self.workers.append(Node(self, name, host or self.machine(), words.split(), zone, cores))
        return self.workers[-1]

    def run(self, command, *more, check=True, limit=300, input=None):
        try:
            done = subprocess.run(
                [T, *command.split(), *more], capture_output=True, text=True, timeout=limit, input=input
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(command, 124, "", f"it had not ended after {limit} s")
        done.said = (done.stdout + done.stderr).strip()
        assert not check or done.returncode == 0, (
            f"`{command}` exited with {done.returncode}: {done.said[-600:]}"
        )
        return done

    def rows(self, query, seconds=60):
        ask = lambda: (done := self.run("sql --format csv", query, check=False)).returncode != 3 and done
        done = until(ask, f"this was answered: {query}", seconds)
        assert done.returncode == 0, done.said
        return list(csv.reader(done.stdout.splitlines()))[1:]

    def is_healthy(self):
        return self.run("status --timeout 2", check=False).returncode == 0

    def placement(self):
        """The zones of each partition's voters."""
        zones, found = {it.name: it.zone for it in self.stores}, collections.defaultdict(list)
        for partition, node in self.rows("select partition_id, node from replicas where voter"):
            found[int(partition)].append(zones[node])
        return found

    def elections(self):
        return sum(len(re.findall(r"(?<!longer) leading", open(it.log).read())) for it in self.stores)

    def night(self, name, tasks, rate=None, shape="night", seed=1, cores=None):
        pin = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        words = [
            "run",
            "--timeout=600",
            "--from",
            f"{T} generate {shape} --tasks {tasks} --seed {seed}",
            "--name",
            name,
        ]
        with open(f"{self.folder}/{name}.out", "w") as log:
            return subprocess.Popen(
                [*pin, T, *words] + [f"--rate={rate}"] * bool(rate), stdout=log, stderr=log
            )

    def history(self, where="true"):
        """Results recorded by (partition, tenth of a second), and the tasks that ran again."""
        query = f"""select partition_id, floor(date_part('epoch', finished_at) * 10), count(*), sum(case when attempts > 1 then 1 else 0 end)
            from tasks where state = 'done' and {where} group by 1, 2"""
        rows = [[int(float(it)) for it in row] for row in self.rows(query)]
        return {(partition, tenth): count for partition, tenth, count, _ in rows}, sum(row[3] for row in rows)


def rate(history, since, to):
    return round(
        sum(count for (_, tenth), count in history.items() if since * 10 <= tenth < to * 10) / (to - since)
    )


def stall(history, since, to):
    """The longest time in which some partition recorded no result."""
    longest = 0
    for partition in {partition for partition, _ in history}:
        times = [
            since,
            *sorted(t / 10 for p, t in history if p == partition and since * 10 <= t < to * 10),
            to,
        ]
        longest = max(longest, *(b - a for a, b in zip(times, times[1:])))
    return round(longest, 1)


def main(story, limit=600):
    if "RIG_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="stress.")
        apart = "setpriv --pdeathsig KILL unshare --net --pid --mount-proc --fork --kill-child".split()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            code = subprocess.run(
                [*apart, sys.executable, *sys.argv], env=os.environ | {"RIG_FOLDER": folder}, timeout=limit
            ).returncode
            code = {10: 0, 11: 1}.get(code, 2)
        except subprocess.TimeoutExpired:
            code = 2
            print("the set-up failed: it took too long")
        finally:
            if keep := os.environ.get("KEEP_LOGS"):
                subprocess.run(
                    f"mkdir -p {keep} && cp {folder}/*.log {folder}/*.out {keep} 2>/dev/null", shell=True
                )
            shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code)
    try:
        shows, text = story(Cluster(os.environ["RIG_FOLDER"]))
        code, text = 10 + bool(shows), ("BUG: " if shows else "fine: ") + text
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"the set-up failed: {error}"
    say(text)
    os._exit(code)  # Every other process ends with this one, the first of its namespace.


# ---- the story ----
def story(c):
    import psycopg

    c.start(
        "abc",
        init="--partitions 2",
        flags="--replica-threads 1 --memory-limit 1G",
        prepare=lambda it: it.words.append(f"--sql-listen={ip(it.host)}:5432"),
    )
    store, ended = c.stores[0], []
    sql = psycopg.connect(c.run("sql --url").stdout.strip(), host=ip(store.host), port=5432)

    def ask():
        try:
            ended.append(sql.execute("select count(*) from files").fetchall())
        except psycopg.OperationalError as error:
            ended.append(error)

    store.signal(signal.SIGSTOP), time.sleep(1)
    threading.Thread(target=ask).start()
    time.sleep(1)  # The store's machine has acknowledged the query.
    c.drop("power", [] if CONTROL else c.around([store]))
    store.kill(), time.sleep(5)
    c.drop("power", [])
    store.start()
    return not within(
        60, lambda: ended
    ), f"the query's end, 60 s after the machine came back: {ended or 'none'}"


main(story, 150)
