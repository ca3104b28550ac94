"""The machine's cores, and its lock for steps about time."""

import fcntl
import os
import re
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))
# A folder, since any user can lock one that another has made. scripts/packages.sh has the same name.
LOCK = Path(os.environ.get("TIMED_LOCK", "/tmp/tablestack-timed"))


def is_large() -> bool:
    free = re.search(r"MemAvailable: +(\d+) kB", Path("/proc/meminfo").read_text())
    return len(CORES) >= 16 and free is not None and int(free[1]) >= 48 << 20


def share(sixteenths: tuple[int, int]) -> list[int]:
    first, end = (len(CORES) * part // 16 for part in sixteenths)
    return CORES[first:end] or CORES


def ticks(cores: list[int]) -> tuple[int, int]:
    """How long these cores have been idle, and how long they have been up."""
    names, idle, total = {f"cpu{core}" for core in cores}, 0, 0
    for name, *fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in names:
            idle += int(fields[3]) + int(fields[4])
            total += sum(map(int, fields[:8]))
    return idle, total


class Lock:
    """One run at a time has it, for all its timed steps."""

    def __init__(self) -> None:
        self.file: int | None = None

    def try_take(self) -> bool:
        if self.file is None:
            LOCK.mkdir(exist_ok=True)
            self.file = os.open(LOCK, os.O_RDONLY)
            try:
                fcntl.flock(self.file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                self.release()
        return self.file is not None

    def release(self) -> None:
        if self.file is not None:
            os.close(self.file)
            self.file = None
