"""Separate holders take the large files, and are harmed beside the stores. At most one disk is harmed in a round."""

import argparse
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import faults
from cluster import HUB, PORT, Cluster, Process, ip, sh

HOSTS = range(101, 106)
# Six in zones of their own take the widest stripe, and one must be spare.
STRIPE_HOSTS = range(101, 108)
HARMS = [
    *("kill", "vanish", "pause", "limp", "unplug", "lossy"),
    *("emptied", "rolled_back", "rotten", "drained", "hidden_from_clients", "power_cut_of_all"),
]


class HolderFault(faults.Fault):
    """Its `store` is a holder."""

    def emptied(self) -> None:
        self.restart(self.store, lambda: self.store.put_back(None))

    def rolled_back(self) -> None:
        self.back_up(self.store)
        self.last()
        self.restart(self.store, lambda: self.store.put_back("old"))

    def rotten(self) -> None:
        self.restart(self.store, lambda: self.flip_bits(f"{self.store.data}/volumes", 99))

    def drained(self) -> None:
        with self.noted(self.store):
            self.cluster.insist(f"node drain {self.store.name}")
            self.cluster.insist(f"node undrain {self.store.name}")

    def hidden_from_clients(self) -> None:
        hosts = [holder.host for holder in self.cluster.holders]
        self.cut(faults.between(hosts, [HUB, self.worker.host]), self.worker)

    def power_cut_of_all(self) -> None:
        for holder in self.cluster.holders:
            holder.signal(signal.SIGSTOP)
        for holder in self.cluster.holders:
            holder.kill()
        self.power_cut()
        for holder in self.cluster.holders:
            holder.start()


def start_holder(cluster: Cluster, host: int, disk_mib: int = 0, zones: int = 3) -> None:
    """With `disk_mib` it has a disk of its own, of that size."""
    name, keys = f"holder-{host}", f"{cluster.folder}/keys"
    cluster.network.add(host)
    cluster.must(f"credentials issue holder {name} --dir {keys}")
    # The folder lies beside the stores', so that the power cuts strike it too.
    data = f"{cluster.folder}/data/stores/{name}"
    argv = f"""holder --cluster {keys}/{name}.toml --name {name} --data {data} --address {ip(host)}:{PORT}
        --zone {host % zones} --dead-after 8 --scrub-rest 5""".split()
    if disk_mib:
        sh(f"mkdir {data} && mount -t tmpfs -o size={disk_mib}M none {data}")
        argv += ["--disk-reserve", "16M"]
    holder = Process(cluster, name, host, [cluster.binary, *argv])
    holder.data = data
    cluster.holders.append(holder.start())


def holders(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    harm_holders(cluster, options, draw, HOSTS, zones=3)


def stripes(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    harm_holders(cluster, options, draw, STRIPE_HOSTS, zones=len(STRIPE_HOSTS))
    widest = cluster.rows("select max(width) from volumes")
    cluster.expect("coverage", "the widest stripe", widest, [["4"]])


def harm_holders(
    cluster: Cluster, options: argparse.Namespace, draw: random.Random, hosts: range, zones: int
) -> None:
    with faults.round_of(cluster, []):
        for host in hosts:
            start_holder(cluster, host, zones=zones)
        time.sleep(10)
    for name in draw.sample(HARMS, len(HARMS)):
        harms: list[faults.Fault] = [
            HolderFault(cluster, name, draw.choice(cluster.holders), draw.random(), options.stretch)
        ]
        if name != "power_cut_of_all":
            other = draw.choice([*faults.STORE, "kill_worker"])
            harms.append(
                faults.Fault(cluster, other, draw.choice(cluster.stores), draw.random(), options.stretch)
            )
        with faults.round_of(cluster, [it.name for it in harms]), ThreadPoolExecutor() as pool:
            list(pool.map(faults.Fault.run, harms))
    [[count]] = cluster.rows("select count(*) from holders where holder like 'holder-%' and volumes > 0")
    cluster.expect(
        "coverage",
        "how many separate holders have volumes",
        int(count),
        *range(len(hosts) - 2, len(hosts) + 1),
    )
