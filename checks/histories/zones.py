"""A zone is lost while replicas move, or while their number changes. The other zones must go on."""

import argparse
import contextlib
import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import faults
from cluster import Cluster, Process

# Replicas move within a zone, and from one to another.
ZONES = "aabbcd"


def zone_of(store: Process) -> str:
    return ZONES[store.host - 1]


class ZoneFault(faults.Fault):
    """It strikes the whole zone of its `store`."""

    def members(self) -> list[Process]:
        return [it for it in self.cluster.stores if zone_of(it) == zone_of(self.store)]

    def zone_cut(self) -> None:
        hosts = [it.host for it in self.members()]
        with contextlib.ExitStack() as stack:
            stack.enter_context(
                self.dropping([rule for it in self.members() for rule in self.alone(it, hosts)])
            )
            for store in self.members():
                stack.enter_context(self.noted(store, isolated=store.host))
            self.last()

    def zone_destroyed(self) -> None:
        with self.noted(*self.members()):
            for store in self.members():
                store.kill()
            self.last()
            for store in self.members():
                store.put_back(None)
                store.start()


def strike(cluster: Cluster, command: str, harm: Callable[[ZoneFault], None], draw: random.Random) -> None:
    """It comes soon after a copy begins, and most often to the zone that takes it. Lowering copies nothing."""
    cluster.insist("node settle")
    with faults.round_of(cluster, [harm.__name__]), ThreadPoolExecutor() as pool:
        change = pool.submit(cluster.insist, command)
        takers: list[list[str]] = []
        while not takers and not change.done() and "set 3" not in command:
            takers = cluster.rows("select node from replicas where not voter")
        time.sleep(draw.random() * (draw.choice([0, 1, 3]) if takers else 1))
        cluster.recorder.note("move", is_struck=not change.done(), command=command)
        stores = [it for it in cluster.stores if [it.name] in takers and draw.random() < 0.8]
        harm(
            ZoneFault(cluster, harm.__name__, draw.choice(stores or cluster.stores), draw.random(), solo=True)
        )
        change.result()


def zones(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    harms = itertools.cycle([ZoneFault.zone_cut, ZoneFault.zone_cut, ZoneFault.zone_destroyed])
    for store in (
        draw.choice(cluster.stores[:4]),
        draw.choice(cluster.stores[4:]),
        draw.choice(cluster.stores),
    ):
        strike(cluster, f"node drain {store.name} --timeout 120", next(harms), draw)
        cluster.insist(f"node undrain {store.name}")
    for count in (5, 3):
        strike(cluster, f"replicas set {count} --timeout 120", next(harms), draw)
        voters = cluster.rows("select distinct voters from partitions")
        cluster.expect("zones", "the list of the partitions' numbers of voters", voters, [[str(count)]])
    cluster.insist("node settle")
    most = max(len(stores) - len(set(map(zone_of, stores))) for stores in cluster.voters().values())
    cluster.expect("zones", "how many replicas of a partition share a zone with another", most, 0)
