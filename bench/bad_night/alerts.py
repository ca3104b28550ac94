"""Which hosts `status` warns of during a night."""

import re
import subprocess
import time

from .nodes import Machine

# A host, its holder, or one of its worker processes.
NAMED = re.compile(r"\b(?:host-|holder-|w(?=\d+x\d+x))(\d+)")


class Alerts:
    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        # When each host was first named.
        self.first: dict[int, float] = {}

    def look(self, _turn: int) -> None:
        argv = [str(word) for word in self.machine.command("status")]
        said = subprocess.run(argv, capture_output=True, text=True).stderr
        with open(self.machine.folder / "logs/status.log", "a") as log:
            log.write(f"{time.time():.1f}\n{said}")
        for number in NAMED.findall(said):
            self.first.setdefault(int(number), time.time())

    def figures(self, began: float) -> dict[str, object]:
        plan = self.machine.plan
        harmed = {node.number for event in plan.events for node in event.nodes if node.role != "store"}
        figures: dict[str, object] = {"sound_named": len(self.first.keys() - harmed)}
        if plan.sick:
            figures["sick_unnamed"] = len(plan.sick.keys() - self.first.keys())
            figures["named_after_s"] = {
                f"host-{number}, {sickness}": round(self.first[number] - began)
                if number in self.first
                else None
                for number, sickness in plan.sick.items()
            }
        return figures
