"""The sheet, in Markdown, from the machines' samples and the cluster's answers."""

import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from .machine import Sample

ROLES = ("store", "holder", "worker", "submitter")


@dataclass
class Machine:
    name: str
    samples: list[Sample]

    def roles(self) -> str:
        return " and ".join(role for role in ROLES if any(f"{role} user" in it for it in self.samples))

    def between(self, first: float, last: float) -> dict[str, float]:
        """By how much each count grew. A process that began meanwhile counts from nothing."""
        inside = [it for it in self.samples if first <= it["at"] <= last]
        grown = {
            key: max(it.get(key, 0) for it in inside) - inside[0].get(key, 0) for key in set().union(*inside)
        }
        return defaultdict(float, grown, core_seconds=grown["at"] * inside[0]["cores"])

    def submitted_at(self) -> float:
        """When its submitters had read their files."""
        whole = max(it.get("submitter read", 0) for it in self.samples)
        return next(it["at"] for it in self.samples if it.get("submitter read", 0) >= 0.999 * whole)


def table(*rows: Iterable[object]) -> str:
    lines = ["| " + " | ".join(map(str, row)) + " |" for row in rows]
    return "\n".join([lines[0], "| --- " * (lines[0].count("|") - 1) + "|", *lines[1:]])


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def ends(answers: dict[str, Any], machines: list[Machine]) -> dict[str, dict[str, float]]:
    """When each machine finished each phase. A worker's name begins with its machine's."""
    ran: dict[str, float] = defaultdict(float)
    recorded: dict[str, float] = defaultdict(float)
    leaders = {it["partition_id"]: it["leader"] for it in answers["leaders"]}
    for it in answers["workers"]:
        machine = re.split("[/.]", it["worker"])[0]
        ran[machine] = max(ran[machine], it["last"])
    for it in answers["partitions"]:
        leader = leaders[it["partition_id"]]
        recorded[leader] = max(recorded[leader], it["last"])
    submitted = {it.name: it.submitted_at() for it in machines if "submitter" in it.roles()}
    return {"submitting": submitted, "running": ran, "recording": recorded}


def use(kind: str, counts: list[dict[str, float]]) -> list[object]:
    def share(it: dict[str, float], *keys: str) -> float:
        return sum(it[key] for key in keys) / it["core_seconds"]

    def mean(*keys: str) -> float:
        return statistics.mean(share(it, *keys) for it in counts)

    def rate(key: str) -> str:
        rates = [it[key] / it["at"] / 1e6 for it in counts]
        return f"{statistics.mean(rates):.0f}; {max(rates):.0f}"

    own, kernel = (mean(*(f"{role} {mode}" for role in ROLES)) for mode in ("user", "system"))
    idle, iowait, stolen = mean("idle"), mean("iowait"), mean("steal")
    rest = 1 - own - kernel - idle - iowait - stolen
    least_idle = min(share(it, "idle", "iowait") for it in counts)
    disk = statistics.mean(it["disk busy"] / it["at"] for it in counts)
    shares = [f"{it:.0%}" for it in (own, kernel, rest, stolen, iowait, idle, least_idle, disk)]
    return [f"{len(counts)} with {kind}", *shares, rate("sent"), rate("received"), rate("disk written")]


def sheet(answers: dict[str, Any], machines: list[Machine]) -> Iterator[str]:
    jobs = answers["jobs"]
    began, ended = min(it["began"] for it in jobs), max(it["ended"] for it in jobs)
    tasks, written = sum(it["done"] for it in jobs), sum(it["file_bytes"] for it in jobs)
    held = sum(it["held"] for it in answers["workers"]) / answers["slots"] / (ended - began)
    whole = [it.between(began - 1, ended + 1) for it in machines]
    sent, read = sum(it["sent"] for it in whole), sum(it["large_read_bytes"] for it in jobs)
    packets = sum(it["packets"] for it in whole) / tasks
    local = sum(it["local_read_bytes"] for it in jobs) / max(read, 1)
    yield (
        f"{tasks:,} tasks and {written / 1e9:.0f} GB took {ended - began:.1f} s, or {tasks / (ended - began):,.0f} tasks a second. "
        f"Tasks held {held:.0%} of the slots' time. The machines sent {sent / tasks / 1000:.1f} kB and {packets:.2f} packets a task, "
        f"or {sent / written:.2f} for each byte written, and read {local:.0%} of large inputs locally."
    )
    phases = ends(answers, machines)
    yield table(
        ["seconds until", "half of the machines", "90%", "the last", "which was"],
        *(
            [
                phase,
                *(f"{quantile(at.values(), it) - began:.1f}" for it in (0.5, 0.9, 1)),
                max(at, key=at.__getitem__),
            ]
            for phase, at in phases.items()
        ),
    )
    yield table(
        ["a task's ms", "mean", "median", "p99"],
        *([it["span"], *(f"{it[key]:.0f}" for key in ("mean", "median", "p99"))] for it in answers["spans"]),
    )
    kinds = defaultdict(list)
    for machine in machines:
        kinds[machine.roles()].append(machine.between(began, quantile(phases["running"].values(), 0.9)))
    columns = "machines, to the 90%|computing|our system calls|others' CPU|stolen|idle for the disk|idle"
    columns += "|least idle|disk busy|MB/s sent: mean; most|received|written"
    yield table(columns.split("|"), *(use(kind, counts) for kind, counts in kinds.items() if kind))
    total: Counter[str] = Counter()
    for counts in whole:
        total.update(counts)
    threads = [
        key.removesuffix(" ran")
        for key, ns in total.most_common()
        if key.endswith(" ran") and ns > 500 * tasks
    ]
    yield table(
        ["µs a task", "running", "waiting for a core"],
        *(
            [it, *(f"{total[f'{it} {state}'] / tasks / 1000:.1f}" for state in ("ran", "queued"))]
            for it in threads
        ),
    )
