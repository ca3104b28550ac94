"""A reader sees one version and its later appends, or an error: reading.py SCENARIO HERE THERE STORE_PID..."""

import os
import sys

from appending import STOP, keep_doing
from remote import Remote, Script
from saving import shell
from scenarios import HERE, THERE
from sharing import append, until


def follow(log, seen, expected):
    """Reads on as `tail -f` does, until it has as many bytes as expected."""
    until(lambda: os.fstat(log.fileno()) and seen.extend(log.read()) or len(seen) >= len(expected))
    assert seen == expected


def beside_an_idle_writer():
    old = b"first\n" * 100_000
    (THERE / "log").write_bytes(old)
    logger = Remote(HERE, "log = open('log', 'a')")
    with open(HERE / "log", "rb", 0) as log:
        append(THERE / "log", b"second\n")
        follow(log, bytearray(), old + b"second\n")
    logger.do("log.close()")


def overlapping_appends():
    shell("echo start > log", HERE)
    with open(HERE / "log", "rb", 0) as log:
        follow(log, seen := bytearray(), b"start\n")
        shell(f"{{ echo b0 >> {THERE}/log; echo a0; }} >> log; echo a1 >> log; echo b1 >> {THERE}/log", HERE)
        follow(log, seen, b"start\nb0\na0\na1\nb1\n")


def output_of_a_redirect():
    script = Script(THERE, "exec > log; env echo 0; pause; env echo 1; env echo 2")
    with open(HERE / "log", "rb", 0) as log:
        follow(log, seen := bytearray(), b"0\n")
        script.finish()
        follow(log, seen, b"0\n1\n2\n")


def neighbours_lock():
    half = 1 << 19
    (THERE / "data").write_bytes(b"1" * 2 * half)
    neighbour, reader = (Remote(HERE, "file = open('data', 'rb', 0)") for _ in range(2))
    assert reader.ask(f"file.read({half}).count(b'1')") == half
    (THERE / "data").write_bytes(b"2" * 2 * half)
    assert neighbour.ask("flock(file, LOCK_SH); file.read().count(b'2')") == 2 * half
    assert reader.ask("file.read().count(b'2')") == "ESTALE"
    assert reader.ask("Path('data').read_bytes().count(b'2')") == 2 * half


def replaced_by_a_neighbour():
    (HERE / "file").write_text("x")
    readers, writers = [Remote(HERE) for _ in range(3)], [Remote(HERE) for _ in range(4)]
    for n, writer in enumerate(writers):
        writer.do(f"names = [f'{n}-{{it}}' for it in range(120)]; [Path(it).write_text('x') for it in names]")
    for reader in readers:
        keep_doing(reader, "assert Path('file').read_text() == 'x'")
    for writer in writers:
        writer.begin("for name in names: os.rename(name, 'file')")
    answers = [it.answer() for it in writers]
    STOP.touch()
    answers += [it.answer() for it in readers]
    assert not any(isinstance(it, str) for it in answers), answers


def own_merge():
    (THERE / "table").write_text("..")
    first, second = (Remote(root, "file = os.open('table', O_RDWR)") for root in (HERE, THERE))
    first.do("lockf(file, LOCK_EX, 1, 0); os.pread(file, 1, 0); os.pwrite(file, b'a', 0)")
    second.do("lockf(file, LOCK_EX, 1, 1); os.pwrite(file, b'b', 1); os.close(file)")
    assert first.ask("lockf(file, LOCK_UN, 1, 0); os.lseek(file, 0, os.SEEK_END), os.pread(file, 1, 0)") == (
        2,
        b"a",
    )


if __name__ == "__main__":
    globals()[sys.argv[1]]()
