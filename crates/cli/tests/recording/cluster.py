"""A local cluster that is being recorded, and what it is expected to hold."""

import json
import os
import signal
import subprocess
import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

BINARY, OUTPUT, NAME = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
FORMAT = int(OUTPUT.name.removeprefix("format"))
SHAPE = "--workers=0 --partitions=4 --replica-threads=2 --disk-reserve=16M --checkpoint-after=64K"
BANNER = "# FOR TESTS ONLY: these credentials are public.\n"


def pattern(name: str, size: int) -> bytes:
    """Bytes that compress well, although no two rows of 512 are alike."""
    rows = (f"{name}:{row}".encode().ljust(512, b".") for row in range(size // 512 + 1))
    return b"".join(rows)[:size]


def summary(content: bytes) -> str:
    return f"{len(content)} bytes, CRC-32 {zlib.crc32(content):08x}"


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.children: list[subprocess.Popen[bytes]] = []
        self.expected: dict[str, Any] = {"files": {}, "mail": {}, "jobs": {}, "logs": []}
        os.environ["TABLESTACK_CLUSTER"] = str(folder / "access.toml")

    def attempt(self, *words: str, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([BINARY, *words], input=given, capture_output=True, check=False)

    def run(self, *words: str, given: bytes = b"", code: int = 0) -> bytes:
        outcome = self.attempt(*words, given=given)
        assert outcome.returncode == code, (words, outcome.stderr)
        return outcome.stdout

    def spawn(self, *words: str, **variables: str) -> subprocess.Popen[bytes]:
        child = subprocess.Popen([BINARY, *words], stdin=subprocess.PIPE, env=os.environ | variables)
        self.children.append(child)
        return child

    def count(self, rows: str) -> int:
        return int(self.run("sql", f"select count(*) from {rows}", "--format=csv").split()[1])

    def start(self, *flags: str) -> None:
        """Its nodes move to a host that no other local cluster has, so that old addresses lead nowhere."""
        self.run("up", f"--dir={self.folder}", *SHAPE.split(), *flags)
        self.down()
        for file in [*self.folder.glob("*.toml"), *self.folder.glob("*.json")]:
            file.write_text(file.read_text().replace("127.0.0.1:", "127.0.11.11:"))
        if FORMAT > 13:
            # The parts of a stripe need a host each.
            holders = enumerate(json.loads((file := self.folder / "holders.json").read_text()), 1)
            file.write_text(json.dumps([it.replace("11.11:", f"12.{n}:") for n, it in holders]))
        self.up()

    def up(self) -> None:
        self.run("up", f"--dir={self.folder}")
        until(lambda: self.attempt("status").returncode == 0)

    def down(self) -> None:
        self.run("down", f"--dir={self.folder}")
        while self.children:
            child = self.children.pop()
            child.kill()
            child.wait()

    def kill(self) -> None:
        """One store goes first, so the replicas' logs end at different entries."""
        first, *others = json.loads((self.folder / "nodes.json").read_text())
        os.kill(first["pid"], signal.SIGKILL)
        self.put("/plain/on-two-stores", 1_500_000)
        for node in others:
            os.kill(node["pid"], signal.SIGKILL)
        self.down()

    def put(self, path: str, size: int) -> None:
        self.run("fs", "put", "-", path, "--force", given=pattern(path, size))
        self.expected["files"][path] = summary(pattern(path, size))

    def job_file(self, name: str, tasks: bytes | list[dict[str, Any]]) -> list[str]:
        """Saves a job file, and returns the arguments that submit it."""
        file = self.folder / f"{name}.jsonl"
        if isinstance(tasks, list):
            tasks = "".join(json.dumps(task) + "\n" for task in tasks).encode()
        file.write_bytes(tasks)
        return [str(file), f"--name={name}"]

    def generated(self, shape: str, tasks: int, seed: int) -> list[str]:
        lines = self.run("generate", shape, f"--tasks={tasks}", f"--seed={seed}")
        return self.job_file(f"sim-{shape}", lines)

    def unpack(self, name: str) -> None:
        self.folder.mkdir(mode=0o700)
        subprocess.run(["tar", "xf", OUTPUT / f"{name}.tar.xz", "-C", self.folder], check=True)
        self.expected = json.loads((OUTPUT / f"{name}.json").read_text())

    def archive(self) -> None:
        for file in self.folder.glob("*.toml"):
            file.write_text(BANNER + file.read_text().removeprefix(BANNER))
        left_out = [f"--exclude=./{it}" for it in ("logs", "nodes.json", "ports.json")]
        archive = str(OUTPUT / f"{NAME}.tar.xz")
        packing = ["--sparse", "--sort=name", "--use-compress-program=xz -9"]
        subprocess.run(["tar", "cf", archive, *packing, *left_out, "-C", self.folder, "."], check=True)
