"""Clients that run beside the night and record each call, and the checks of that record against the promises."""

import contextlib
import itertools
import json
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any

from common import BENCH, CAPACITY

from .alerts import Alerts
from .nodes import Machine

sys.path.append(str(BENCH.parent / "checks/histories"))
import record  # noqa: E402

LEASES = "select count(*) as wrong from (select 1 from leases where job is not null group by job, task having count(*) > 1)"
# A value that travels in the log, and one that goes to holders.
SIZES = (100, 100_000)
SENDERS = ("ann", "bob")
UNAVAILABLE = 3


def content(version: int, size: int) -> bytes:
    return (f"{version}\n".encode() * size)[:size]


class Clients:
    def __init__(self, machine: Machine) -> None:
        self.machine, self.recorder = machine, record.Recorder(machine.folder, "clients")
        self.alerts = Alerts(machine)

    def call(
        self, f: str, *words: object, stdin: bytes = b"", see: Callable[[bytes], Any] = len, **fields: Any
    ) -> None:
        """Records a command, and what `see` makes of its output."""
        id, argv = self.recorder.begin(f, **fields), [str(word) for word in self.machine.command(*words)]
        done = subprocess.run(argv, input=stdin, capture_output=True)
        outcome = {0: "ok", UNAVAILABLE: "maybe"}.get(done.returncode, "error")
        # A read may find its file replaced while it runs.
        outcome = "refused" if outcome == "error" and f == "get" and b"replaced" in done.stderr else outcome
        seen = see(done.stdout) if outcome == "ok" else None
        self.recorder.end(id, outcome, seen=seen, why=done.stderr[-300:].decode(errors="replace"))

    def put(self, path: str, version: int, size: int) -> None:
        self.call(
            "put", "fs", "put", "--force", "-", path, stdin=content(version, size), path=path, version=version
        )

    def get(self, path: str, size: int) -> None:
        def version_of(data: bytes) -> int | None:
            head = data.partition(b"\n")[0]
            return int(head) if head.isdigit() and data == content(int(head), size) else None

        self.call("get", "fs", "get", path, "-", see=version_of, path=path)

    def write(self, turn: int) -> None:
        """One file is kept for the end, and one is replaced over and over."""
        size = SIZES[turn % 2]
        self.put(f"/recorded/kept-{turn % 16}/{turn}", turn, size)
        self.put(f"/recorded/latest-{size}", turn, size)

    def read(self, turn: int) -> None:
        self.get(f"/recorded/latest-{SIZES[turn % 2]}", SIZES[turn % 2])

    def send(self, turn: int) -> None:
        for sender in SENDERS:
            self.call(
                "send",
                "mail",
                "send",
                "recorded",
                f"{sender}-{turn}",
                "--from",
                sender,
                sender=sender,
                turn=turn,
            )

    def ask(self, turn: int) -> None:
        name, query = ("leases", LEASES) if turn % 10 == len(SIZES) else ("capacity", CAPACITY)
        self.call(name, "sql", "--format=json", query, see=lambda rows: json.loads(rows)[0]["wrong"])

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        over = threading.Event()

        def repeat(action: Callable[[int], None], pause: float) -> None:
            for turn in itertools.takewhile(lambda _: not over.wait(pause), itertools.count(len(SIZES))):
                action(turn)

        for turn in range(len(SIZES)):
            self.write(turn)
        loops = [
            (self.write, 0.25),
            (self.read, 0.25),
            (self.send, 0.25),
            (self.ask, 1),
            (self.alerts.look, 3),
        ]
        threads = [threading.Thread(target=repeat, args=loop) for loop in loops]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            over.set()
            for thread in threads:
                thread.join()

    def finish(self) -> list[Any]:
        """Reads everything back, and returns the record."""
        for op in record.read(self.machine.folder):
            if op.f == "put" and op.res == "ok" and "kept" in op.path:
                self.get(op.path, SIZES[op.version % 2])
        self.call(
            "mail",
            "mail",
            "receive",
            "recorded",
            "--peek",
            "--limit=10000",
            see=lambda it: it.decode().split(),
        )
        return record.read(self.machine.folder)


def judge(ops: list[Any]) -> list[str]:
    """What the record shows to be broken."""
    broken = [f"a call failed: {vars(op)}" for op in ops if op.res == "error"]
    ok = {
        f: [op for op in ops if op.f == f and op.res == "ok"]
        for f in ("put", "get", "send", "capacity", "leases", "mail")
    }
    broken += [f"no {f} was answered" for f, answered in ok.items() if not answered]
    broken += [f"the query of {op.f} gave {op.seen}" for op in ok["capacity"] + ok["leases"] if op.seen != 0]
    read = {op.path for op in ok["get"]}
    broken += [f"{op.path} was saved, and could not be read back" for op in ok["put"] if op.path not in read]
    for get in ok["get"]:
        puts = [op for op in ops if op.f == "put" and op.path == get.path and op.t0 < get.t1]
        newest = max((op.version for op in puts if op.res == "ok" and op.t1 < get.t0), default=-1)
        # A write without an answer may take effect at any later time.
        if get.seen not in [op.version for op in puts if op.version >= newest or op.res == "maybe"]:
            broken.append(f"{get.path} was read as version {get.seen}, after {newest} was saved")
    for letters in (op.seen for op in ok["mail"]):
        sent = {f"{op.sender}-{op.turn}" for op in ops if op.f == "send"}
        if len(set(letters)) < len(letters) or not sent.issuperset(letters):
            broken.append("a message arrived twice, or was never sent")
        for sender in SENDERS:
            saved = [f"{sender}-{op.turn}" for op in ok["send"] if op.sender == sender]
            if [letter for letter in letters if letter in saved] != saved:
                broken.append(f"the saved messages of {sender} are missing or out of order")
    return broken[:20]
