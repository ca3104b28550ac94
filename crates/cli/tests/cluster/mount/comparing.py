"""Random calls by several processes on two mounts: comparing.py SCENARIO HERE THERE STORE_PID...

`MOUNT_SEEDS=100-200` runs other seeds than those of CI.
"""

import collections
import os
import random
import sys
import tempfile
import time

from appending import STOP
from remote import Remote
from saving import paused_mount, shell
from scenarios import HERE, THERE
from sharing import outage, until

SIZES = [0, 1, 13, 100, 4096, 4096, 5000, 70_000, 1_100_000]

TOOLS = """
import random

def digest(content):
    return len(content), zlib.crc32(content)

def noise(seed, size):
    return random.Random(seed).randbytes(size)

def in_child(action):
    if (child := os.fork()) == 0:
        try:
            action()
            os._exit(0)
        finally:
            os._exit(1)
    return os.waitpid(child, 0)[1]

def save(path, mode, content):
    with open(path, mode) as file:
        file.write(content)

def patch_map(content):
    size = os.fstat(file).st_size
    if size >= len(content):
        with mmap.mmap(file, size) as pages:
            old, pages[-len(content):] = digest(pages[:]), content
            return old
"""
OPEN = "file = os.open(name, O_RDWR | O_CREAT); log = os.open(name, O_RDWR | O_APPEND)"
CLOSE = "os.close(file); os.close(log)"


def seeds(usual):
    first, last = map(int, os.environ.get("MOUNT_SEEDS", usual).split("-"))
    return range(first, last + 1)


def random_call(chance, may_close):
    """To close any descriptor of a file ends the process's `fcntl` locks on it."""
    size, at = chance.choice(SIZES), chance.choice(SIZES)
    content, mode = f"noise({chance.randrange(1000)}, {size})", chance.choice([0o600, 0o644, 0o755])
    calls = [
        *[f"os.write(log, {content})", f"os.pwrite(file, {content}, {at})"] * 2,
        *[f"digest(os.pread({it}, {size}, {at}))" for it in ("file", "log")],
        *[f"digest(os.pread({it}, 1 << 26, 0))" for it in ("file", "log")],
        f"os.write(log, {content} + b'.'), os.lseek(log, 0, os.SEEK_CUR)",
        f"os.lseek(file, 0, os.SEEK_END), os.write(file, {content})",
        f"os.ftruncate(file, {size})",
        f"os.truncate(name, {size})",
        "os.fsync(file)",
        "os.fstat(log).st_size, os.stat(name).st_size",
        f"os.chmod(name, {mode})",
        f"os.fchmod(file, {mode})",
        "os.stat(name).st_mode",
        f"in_child(lambda: os.write(log, {content}))",
        f"in_child(lambda: os.pwrite(file, {content}, {at}))",
        f"in_child(lambda: save(name, '{chance.choice(['ab', 'wb'])}', {content}))",
        "os.rename(name, name + '.away'), os.rename(name + '.away', name)",
        f"save(name + '.new', 'wb', {content}), os.rename(name + '.new', name + '.published')",
        "digest(Path(name + '.published').read_bytes())",
    ]
    closing = [
        f"patch_map(noise({size}, 7))",
        "digest(Path(name).read_bytes())",
        f"save(name, '{chance.choice(['ab', 'wb'])}', {content})",
    ]
    return chance.choice(calls + closing * 2 * may_close)


def random_steps(seed):
    """Each process keeps a file open, and has turns under a lock on that file or on another."""
    chance = random.Random(seed)
    how, locked = [(how, it) for how in ("flock", "lockf") for it in ("file", "lock")][seed % 4]
    for who in range(4):
        yield who, f"name = '{seed}'; {OPEN}; lock = os.open(name + '.lock', O_RDWR | O_CREAT)"
    for _ in range(20):
        who = chance.randrange(4)
        if chance.random() < 0.2:
            yield who, f"{CLOSE}; {OPEN}"
        yield who, f"{how}({locked}, LOCK_EX)"
        for _ in range(chance.randint(1, 5)):
            yield who, random_call(chance, may_close=(how, locked) != ("lockf", "file"))
        yield who, f"{how}({locked}, LOCK_UN)"
    for who in range(4):
        yield who, f"{CLOSE}; os.close(lock)"
    for who in range(2):
        yield who, "digest(Path(name).read_bytes()), os.stat(name).st_mode"


def with_a_local_disk():
    with tempfile.TemporaryDirectory() as local:
        twins = [(Remote(root, TOOLS), Remote(local, TOOLS)) for root in [HERE, THERE] * 2]
        for seed in seeds("1-12"):
            story = []
            for who, call in random_steps(seed):
                found, expected = (it.ask(call) for it in twins[who])
                story.append(f"{['here', 'there'][who % 2]} {who}: {call} -> {expected}")
                assert found == expected, "\n".join(
                    [f"seed {seed}", *story[-25:], f"but the mount gave {found}"]
                )


WORK = """
import random

def add_line(path, line, mode):
    with open(path, mode, 0) as file:
        file.write(line)

def in_place(line, lock):
    with open("table", "r+b", 0) as table:
        lock(table, LOCK_EX)
        old = table.read()
        os.pwrite(table.fileno(), line, len(old))
        lock(table, LOCK_UN)

def by_rename(line, meanwhile=lambda: None):
    with open("lock", "a") as lock:
        flock(lock, LOCK_EX)
        old = Path("ledger").read_bytes()
        meanwhile()
        add_line(draft := f"ledger.{line.decode().strip()}", old + line, "wb")
        os.rename(draft, "ledger")

def work(seed, who, stop):
    chance, confirmed = random.Random(f"{seed} {who}"), []
    ways = {"log": lambda it: add_line("log", it, "ab"), "table": lambda it: in_place(it, lockf), "ledger": by_rename}
    for number in range(1 << 30):
        if os.path.exists(stop):
            return confirmed
        name, line = chance.choice(list(ways)), f"{who}-{number}"
        try:
            ways[name](line.encode() + b"\\n")
            confirmed.append((name, line))
        except OSError:
            pass
        time.sleep(chance.random() / 20)
"""


def with_faults():
    """Processes add lines in three ways. Each confirmed line must be there once, and no line twice."""

    def await_progress():
        for name in names:
            size = (THERE / name).stat().st_size
            until(lambda name=name, size=size: (THERE / name).stat().st_size > size + 20)

    def long_outage():
        with outage():
            # Longer than the timeout of HERE.
            time.sleep(3)

    def expired_lease():
        holder = Remote(HERE, WORK)
        step = "by_rename(b'expired\\n', lambda: (print('\"locked\"', flush=True), input()))"
        until(lambda: holder.ask(step) == "locked")
        with paused_mount():
            shell("flock lock true", THERE)
        assert holder.ask("") == "EIO"

    names = "log", "table", "ledger"
    for seed in seeds("1-1"):
        for name in names:
            (THERE / name).write_bytes(b"")
        workers = [Remote(root, WORK) for root in [HERE, THERE] * 2]
        for who, worker in enumerate(workers):
            worker.begin(f"work({seed}, {who}, '{STOP}')")
        try:
            for fault in random.Random(seed).sample([long_outage, long_outage, expired_lease], 3):
                await_progress()
                fault()
            await_progress()
        finally:
            STOP.touch()
        confirmed = [line for worker in workers for line in worker.answer()]
        STOP.unlink()
        saved = collections.Counter((name, it) for name in names for it in (THERE / name).read_text().split())
        assert not [it for it in confirmed if it not in saved], "confirmed lines are lost"
        assert set(saved.values()) == {1} and ("ledger", "expired") not in saved
        assert {line[0] for _, line in confirmed} == set("0123")


if __name__ == "__main__":
    globals()[sys.argv[1]]()
