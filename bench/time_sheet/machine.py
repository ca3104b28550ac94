"""What Linux has counted on this machine so far."""

import contextlib
import os
import re
import time
from collections import Counter
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ROLES = {"store": "store", "holder": "holder", "worker": "worker", "run": "submitter", "submit": "submitter"}
TICK = 1 / os.sysconf("SC_CLK_TCK")
PAGE = os.sysconf("SC_PAGE_SIZE")
SECTOR = 512


def words(path: Path) -> list[str]:
    return path.read_text().split()


def role_of(process: Path) -> str | None:
    program, *arguments = (process / "cmdline").read_text(errors="replace").split("\0")
    if Path(program).name != "tablestack":
        return None
    return next((ROLES[word] for word in arguments if word in ROLES), None)


def of_process(process: Path, role: str) -> Counter[str]:
    stat = (process / "stat").read_text().rpartition(")")[2].split()
    counts: dict[str, Any] = {
        f"{role} user": int(stat[11]) * TICK,
        f"{role} system": int(stat[12]) * TICK,
        f"{role} memory": int(stat[21]) * PAGE,
        f"{role} read": int(words(process / "io")[1]),
    }
    total = Counter(counts)
    for thread in (process / "task").iterdir():
        with contextlib.suppress(OSError):
            kind = re.sub(r"[-\d]*\n", "", (thread / "comm").read_text())
            ran, queued, _ = words(thread / "schedstat")
            total.update({f"{role}/{kind} ran": int(ran), f"{role}/{kind} queued": int(queued)})
    return total


def sample(interface: str, disk: str) -> Sample:
    """Times are in seconds, but those of threads in nanoseconds."""
    counts: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if role := role_of(process):
                counts.update(of_process(process, role))
    link, written = Path("/sys/class/net", interface, "statistics"), words(Path("/sys/block", disk, "stat"))
    return {
        "at": time.time(),
        "cores": os.cpu_count(),
        **{
            state: int(ticks) * TICK
            for state, ticks in zip(CPU_STATES, words(Path("/proc/stat"))[1:], strict=False)
        },
        "sent": int((link / "tx_bytes").read_text()),
        "packets": int((link / "tx_packets").read_text()),
        "received": int((link / "rx_bytes").read_text()),
        "disk read": int(written[2]) * SECTOR,
        "disk written": int(written[6]) * SECTOR,
        "disk busy": int(written[9]) / 1000,
        **counts,
    }
