"""Locks between two machines: locking.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import errno
import fcntl
import mmap
import os
import sqlite3
import struct
import subprocess
import sys
import time

from saving import paused_mount, program, shell
from scenarios import HERE, THERE, fails, outcome
from sharing import STALL, in_child, outage, patiently, until

LEASE = 15


def on_both(work, each=2):
    """Runs `work(root, number)` in several processes of each machine."""
    places = enumerate([HERE, THERE] * each)
    children = [
        in_child(lambda root=root, number=number: work(root, number) is None) for number, root in places
    ]
    assert all([has_ended_well() for has_ended_well in children])


def locks_in_sql():
    query = "select path, kind, mode, first_byte, last_byte from locks order by 1, 2, 4"
    return shell(f'$TABLESTACK sql --format csv "{query}"').split()[1:]


def lock_file():
    def add(root, number):
        update = "lines=$(cat list); echo $lines $0 > list"
        shell(f"for n in $(seq 15); do flock list.lock sh -c '{update}' {number}-$n; done", root)

    (HERE / "list").touch()
    on_both(add)
    assert len(set((HERE / "list").read_text().split())) == 60
    until(lambda: locks_in_sql() == [])


def one_descriptor():
    def by_calls(file):
        os.pwrite(file, b"%8d" % (int(os.pread(file, 8, 0)) + 1), 0)
        os.pwrite(file, b"+", os.fstat(file).st_size)

    def count(root, lock, is_mapped, lock_name=None):
        file = os.open(root / "counter", os.O_RDWR)
        locked = os.open(root / lock_name, os.O_RDWR | os.O_CREAT) if lock_name else file
        pages = is_mapped and mmap.mmap(file, 8)
        for _ in range(10):
            lock(locked, fcntl.LOCK_EX)
            if is_mapped:
                pages[:] = b"%8d" % (int(pages[:]) + 1)
            else:
                by_calls(file)
            lock(locked, fcntl.LOCK_UN)

    for way in (fcntl.flock, False), (fcntl.lockf, False), (fcntl.flock, True), (fcntl.lockf, True, "lock"):
        (HERE / "counter").write_bytes(b"%8d" % 0)
        on_both(lambda root, _, way=way: count(root, *way))
        assert (THERE / "counter").read_bytes() == b"%8d" % 40 + (b"" if way[1] else b"+" * 40)


def shared_map():
    def count():
        with open(HERE / "lock", "a") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)
            pages[:] = b"%d" % (int(pages[:]) + 1)
            fcntl.lockf(lock, fcntl.LOCK_UN)
            return (THERE / "counter").read_bytes() == b"2"

    (HERE / "counter").write_bytes(b"0")
    # The holder is not the process that made the map.
    pages = mmap.mmap(os.open(HERE / "counter", os.O_RDWR), 1)
    assert pages[:] == b"0"
    (THERE / "counter").write_bytes(b"1")
    assert in_child(count)()


def pid_file():
    with open(HERE / "pid", "w") as file:
        rival = program("", f"open('{THERE}/pid', 'w').close()")
        fcntl.flock(file, fcntl.LOCK_EX)
        print("holder", file=file, flush=True)
        time.sleep(STALL + 0.5)
        rival.communicate("\n")
    assert (THERE / "pid").read_text() == "holder\n"


def ranges():
    def count(root, number):
        file = os.open(root / "records", os.O_RDWR)
        for turn in range(20):
            offset = (number + turn) % 4 * 8
            fcntl.lockf(file, fcntl.LOCK_EX, 8, offset)
            os.pwrite(file, b"%8d" % (int(os.pread(file, 8, offset)) + 1), offset)
            fcntl.lockf(file, fcntl.LOCK_UN, 8, offset)

    (HERE / "records").write_bytes(b"%8d" % 0 * 4)
    mine, theirs = (os.open(root / "records", os.O_RDWR) for root in [HERE, THERE])
    fcntl.lockf(mine, fcntl.LOCK_EX | fcntl.LOCK_NB, 8, 0)
    fcntl.lockf(theirs, fcntl.LOCK_EX | fcntl.LOCK_NB, 8, 8)
    fails(errno.EAGAIN, fcntl.lockf, theirs, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 7)
    question, answer = (struct.pack("hhqqi", fcntl.F_WRLCK, 0, *it) for it in [(3, 1, 0), (0, 8, 0)])
    assert fcntl.fcntl(theirs, fcntl.F_GETLK, question) == answer
    assert locks_in_sql() == ["/records,fcntl,exclusive,0,7", "/records,fcntl,exclusive,8,15"]
    for file, offset in (mine, 0), (theirs, 8):
        os.pwrite(file, b"%8d" % 100, offset)
    os.close(mine), os.close(theirs)
    on_both(count)
    assert (HERE / "records").read_bytes().split() == [b"120", b"120", b"20", b"20"]


def lost_lease():
    for name in "list", "precious":
        (HERE / name).write_text("first")
    bystander = program(f"file = open('{HERE}/unrelated', 'w', 1); print('kept', file=file)", "file.close()")
    script = (
        "exec 9>> lock; flock 9; echo; read; echo stale > list || echo refused; rm precious || echo refused"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    holder = subprocess.Popen(["bash", "-c", script], cwd=HERE, text=True, **pipes)
    holder.stdout.readline()
    editor = program(
        f"file = os.open('{HERE}/precious', os.O_RDWR); fcntl.lockf(file, fcntl.LOCK_EX); os.write(file, b'stale')",
        "os.fsync(file)",
    )
    with paused_mount():
        # This save is the first thing that the mount finds, and replaces the version that it began from.
        print(file=editor.stdin, flush=True)
        shell("flock lock sh -c 'printf second > list'", THERE)
        with open(THERE / "precious") as file:
            fcntl.lockf(file, fcntl.LOCK_SH)
    assert editor.wait() == 1
    until(lambda: "the locks on /lock have expired" in (HERE.parent / "here.log").read_text())
    bystander.communicate("\n")
    assert holder.communicate("\n")[0].split() == ["refused"] * 2
    assert [(THERE / name).read_text() for name in ["list", "precious", "unrelated"]] == [
        "second",
        "first",
        "kept\n",
    ]
    assert shell("flock lock sh -c 'printf third >> list; cat list'", HERE) == "secondthird"


def lock_through_an_outage():
    with open(HERE / "file", "w") as file, open(THERE / "file") as rival:
        fcntl.flock(file, fcntl.LOCK_EX)
        with outage():
            time.sleep(LEASE + 1)
        print("mine", file=file, flush=True)
        os.fsync(file)
        fails(errno.EAGAIN, fcntl.flock, rival, fcntl.LOCK_SH | fcntl.LOCK_NB)
        fcntl.flock(file, fcntl.LOCK_UN)
        fcntl.flock(rival, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert rival.read() == "mine\n"


def connected(root):
    return contextlib.closing(sqlite3.connect(root / "lab.db", isolation_level=None, timeout=120))


def insert(root, count):
    with connected(root) as database:
        for _ in range(count):
            database.execute("insert into samples select count(*), zeroblob(3000) from samples")


def assert_rows(root, count):
    with connected(root) as database:
        assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert [n for (n,) in database.execute("select n from samples")] == list(range(count))


def sqlite_journal():
    def work(root, _):
        for _ in range(4):
            insert(root, 3)

    with connected(HERE) as database:
        database.execute("create table samples (n, padding)")
        on_both(work)
        assert database.execute("select count(*) from samples").fetchall() == [(48,)]
    assert_rows(THERE, 48)


def sqlite_wal():
    with connected(HERE) as database:
        database.executescript("pragma journal_mode = wal; create table samples (n, padding)")
    add = "database.execute('insert into samples select count(*), 0 from samples')"
    writer = program(
        f"import sqlite3; database = sqlite3.connect('{HERE}/lab.db', isolation_level=None)\n"
        f"database.execute('pragma synchronous = normal'); {add}",
        f"{add}; database.close()",
    )
    neighbours = [in_child(lambda: insert(HERE, 5) is None) for _ in range(2)]
    assert all([has_ended_well() for has_ended_well in neighbours])
    assert "/lab.db-shm,map,exclusive,0," in locks_in_sql()
    with connected(THERE) as visitor:
        with contextlib.suppress(sqlite3.OperationalError):
            raise AssertionError(f"it got in: {visitor.execute('select count(*) from samples').fetchall()}")
        writer.communicate("\n")
        assert writer.returncode == 0
        visitor.execute("insert into samples select count(*), 0 from samples")
    assert_rows(HERE, 13)

    def visit(root, _):
        def gets_in():
            with contextlib.suppress(sqlite3.OperationalError):
                return insert(root, 1) is None

        for _ in range(3):
            until(gets_in)

    on_both(visit)
    assert_rows(THERE, 25)


def refused_then_moved():
    shell("echo good > file; touch lock", HERE)
    locks = f"fcntl.flock(os.open('{HERE}/lock', 0), fcntl.LOCK_EX)"
    writer = program(f"{locks}; os.write(os.open('{HERE}/new', os.O_WRONLY | os.O_CREAT), b'lost')")
    with paused_mount():
        shell("flock lock true", THERE)
    writer.communicate("\n")
    fails(errno.EIO, os.rename, HERE / "new", HERE / "file")
    assert (THERE / "file").read_text() == "good\n"
    shell("echo better > new; mv new file", HERE)
    assert (THERE / "file").read_text() == "better\n"


def locked_directory():
    (HERE / "data").mkdir()
    step = "n=$(cat data/count); ls . data > /dev/null; echo $((n + 1)) > data/count"
    for locked in f"flock data sh -c '{step}'", f"(flock 9; {step}) 9< .":
        (HERE / "data/count").write_text("0")
        script = f"for _ in $(seq 10); do {locked}; done"
        counters = [subprocess.Popen(["bash", "-ec", script], cwd=root) for root in [HERE, THERE] * 2]
        assert [counter.wait() for counter in counters] == [0] * 4
        assert (THERE / "data/count").read_text() == "40\n"


def directory_handed_on():
    locks = f"directory = os.open('{HERE}', 0); fcntl.flock(directory, fcntl.LOCK_SH)"
    first = program(
        f"{locks}; os.write(os.open('{HERE}/file', os.O_WRONLY | os.O_CREAT), b'first')",
        "fcntl.flock(directory, fcntl.LOCK_UN); print(flush=True); input()",
    )
    second = program(locks, f"os.stat('{HERE}/file'); print(open('{THERE}/file').read())")
    print(file=first.stdin, flush=True)
    first.stdout.readline()
    # Only a release of the cluster's lock can have saved the file.
    assert second.communicate("\n")[0] == "first\n"
    first.communicate("\n")


def directory_stays_locked():
    locking = "import fcntl, os, sys; fcntl.flock(os.open('.', 0), fcntl.LOCK_EX); open('file', 'w'); print(); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    rival = subprocess.Popen([sys.executable, "-uc", locking], cwd=THERE, **pipes)
    rival.stdout.readline()
    directory = patiently(os.open, HERE, os.O_RDONLY)
    fcntl.flock(directory, fcntl.LOCK_EX)
    until(lambda: outcome(os.stat, HERE / "file") == "ENOLCK")
    rival.communicate(b"\n")
    fails(errno.ENOLCK, os.stat, HERE / "file")
    fcntl.flock(directory, fcntl.LOCK_UN)
    assert patiently(os.stat, HERE / "file").st_size == 0


if __name__ == "__main__":
    globals()[sys.argv[1]]()
