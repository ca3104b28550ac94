"""Where each node runs, and what happens to it when. Every machine computes this from the flags, so none tells another."""

import argparse
import random
from dataclasses import dataclass
from itertools import cycle
from typing import Literal, get_args

FIRST_PORT = 7400
# The night is ten of these minutes long, whatever its length.
MINUTES = 10
DYING_SHARE = 0.01
SICK_SHARE = 0.01
# The address of the one machine, if there are no others.
ALONE = "172.30.0.2"
Harm = Literal["kill", "replace", "empty", "cut", "drain", "sicken"]
Sickness = Literal["slow link", "drops large packets", "no descriptors", "hung scratch", "failing scratch"]
SICKNESSES = list(get_args(Sickness))


@dataclass(frozen=True)
class Node:
    role: Literal["store", "holder", "worker"]
    number: int
    zone: int
    machine: int
    address: str

    @property
    def name(self) -> str:
        return f"{self.role}-{self.number}"

    @property
    def host(self) -> str:
        """A worker and a holder with the same number have one host."""
        return f"host-{self.number}"


@dataclass(frozen=True)
class Event:
    at: float
    harm: Harm
    nodes: tuple[Node, ...]


class Plan:
    def __init__(self, args: argparse.Namespace, scene: str) -> None:
        self.args, self.cut_zone = args, 0
        self.stores = [self.place("store", number) for number in range(1, args.stores + 1)]
        self.holders = [self.place("holder", number) for number in range(1, args.nodes + 1)]
        self.workers = [self.place("worker", number) for number in range(1, args.nodes + 1)]
        self.nodes = self.stores + self.holders + self.workers
        self.slow: Node | None = None
        self.sick: dict[int, Sickness] = {}
        draw = {"bad": self.draw_faults, "sick": self.draw_sickness}.get(scene)
        self.events = draw(random.Random(args.seed)) if draw else []

    def place(self, role: Literal["store", "holder", "worker"], number: int) -> Node:
        """Machine 0 is the clients', and each store has one to itself. The others are dealt to the zones."""
        args = self.args
        turn, zone = divmod(number - 1, args.zones)
        port = FIRST_PORT + number + (role != "store") * 100
        if not args.machines:
            return Node(role, number, zone, 0, f"{ALONE}:{port}")
        machines = range(1 + args.stores + zone, len(args.machines), args.zones)
        machine = number if role == "store" else machines[turn % len(machines)]
        return Node(role, number, zone, machine, f"{args.machines[machine]}:{port}")

    def draw_faults(self, draw: random.Random) -> list[Event]:
        """A partition has a replica in each of five zones. At most two of those are away at once, and one is slow."""
        minute, half = self.args.seconds / MINUTES, self.args.seconds / 2
        spared = [store for store in self.stores if store.zone != self.cut_zone]
        drained = draw.choice([it for it in spared if sum(other.zone == it.zone for other in spared) > 1])
        self.slow = draw.choice([store for store in spared if store.zone != drained.zone])
        mortal = [store for store in spared if store not in (drained, self.slow)]
        events = [Event(minute / 2, "drain", (drained,))]
        events += [Event(half, "cut", tuple(node for node in self.nodes if node.zone == self.cut_zone))]
        events += [Event(at * minute, "empty", (draw.choice(mortal),)) for at in range(1, MINUTES, 3)]
        living, share = list(self.workers), DYING_SHARE * len(self.workers)
        for at in ((number + 0.25) * minute for number in range(MINUTES)):
            living = [worker for worker in living if at < half or worker.zone != self.cut_zone]
            dying = draw.sample(living, max(1, round(share)))
            # In a small cluster one worker is far more than its share, so another takes its place.
            events.append(Event(at, "kill" if share >= 1 else "replace", tuple(dying)))
            living = [worker for worker in living if share < 1 or worker not in dying]
        return sorted(events, key=lambda event: event.at)

    def draw_sickness(self, draw: random.Random) -> list[Event]:
        """The hosts fall sick as the jobs begin. Even a small cluster has each sickness."""
        count = max(len(self.args.sicknesses), round(SICK_SHARE * len(self.workers)))
        numbers = draw.sample([worker.number for worker in self.workers], count)
        self.sick = dict(zip(numbers, cycle(self.args.sicknesses), strict=False))
        return [Event(0, "sicken", (self.workers[number - 1],)) for number in numbers]

    def is_sick(self, worker: str) -> bool:
        return any(worker.startswith(process_name(self.workers[number - 1], 0)) for number in self.sick)

    def deaths(self) -> dict[str, float]:
        """When each worker process is killed or cut off, by its name."""
        lives = dict.fromkeys(self.workers, 0)
        deaths = {}
        for event in (event for event in self.events if event.harm != "sicken"):
            for worker in (node for node in event.nodes if node.role == "worker"):
                deaths[process_name(worker, lives[worker])] = event.at
                lives[worker] += 1
        return deaths


def process_name(worker: Node, life: int) -> str:
    return f"w{worker.number}x{life}x"
