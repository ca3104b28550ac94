"""The bad night's table: each target, and what the scenes have measured."""

import argparse
from dataclasses import dataclass
from typing import Any


@dataclass
class Row:
    what: str
    measured: float | None
    must: float
    goal: float
    is_least: bool = False

    def is_missed(self) -> bool:
        if self.measured is None:
            return False
        return self.measured < self.must if self.is_least else self.measured > self.must

    def __str__(self) -> str:
        measured = "not played" if self.measured is None else f"{self.measured:g}"
        return f"{self.what:<52} {measured:>10}   must {self.must:<5g} goal {self.goal:<5g}{' MISSED' * self.is_missed()}"


def table(results: dict[str, dict[str, Any]], args: argparse.Namespace) -> list[Row]:
    calm, bad, sick, overload, rebuild = (
        results.get(scene, {}) for scene in ("calm", "bad", "sick", "overload", "rebuild")
    )

    def later(night: dict[str, Any]) -> float | None:
        is_known = "seconds" in night and args.calm_seconds
        return round(night["seconds"] / args.calm_seconds - 1, 3) if is_known else None

    return [
        Row("its end, as a share later than without faults", later(bad), 0.25, 0.1),
        Row("a partition's longest stall, s", bad.get("stall_s"), 2, 0.5),
        Row("reruns on live workers", bad.get("reruns_on_live"), 0, 0),
        Row("the sick night's end, likewise", later(sick), 0.25, 0.05),
        Row("its failed tasks", sick.get("failed"), 0, 0),
        Row("its reruns on sound workers", sick.get("reruns_on_live"), 0, 0),
        Row("sick machines that `status` never names", sick.get("sick_unnamed"), 0, 0),
        Row("sound ones that it names", sick.get("sound_named"), 0, 0),
        Row("ready to started, p99, without faults, ms", calm.get("wait_p99_ms"), 100, 25),
        Row("an urgent task under a full backlog, s", overload.get("urgent_s"), 1, 0.3),
        Row("work done when twice the capacity is offered", overload.get("share_done"), 0.9, 1, True),
        Row("rebuilding a store, as a share of the disk's speed", rebuild.get("store_share"), 0.3, 0.6, True),
        Row("rebuilding a holder of small files, likewise", rebuild.get("holder_share"), 0.3, 0.6, True),
    ]
