"""Descriptors that outlive what they were opened for: sharing.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import sys
import time
import traceback
from pathlib import Path

from scenarios import HERE, THERE, fails, outcome

APPEND, EMPTY = os.O_WRONLY | os.O_CREAT | os.O_APPEND, os.O_WRONLY | os.O_CREAT | os.O_TRUNC
STALL = 2


def until(holds, pause=0.01):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(pause)


def patiently(action, *arguments):
    """For a mount with a short timeout, which a busy machine may outlast."""
    for _ in range(60):
        if (found := outcome(action, *arguments)) != "EIO":
            assert not isinstance(found, str), found
            return found
    raise TimeoutError


@contextlib.contextmanager
def outage(spared=0):
    def has_stopped(thread):
        return outcome(lambda: (thread / "stat").read_text().rsplit(") ", 1)[1][0]) in ["T", "ENOENT", "ESRCH"]

    stores = sys.argv[4 + spared :]
    try:
        for store in stores:
            os.kill(int(store), signal.SIGSTOP)
        until(lambda: all(has_stopped(it) for store in stores for it in Path(f"/proc/{store}/task").iterdir()))
        yield
    finally:
        for store in stores:
            os.kill(int(store), signal.SIGCONT)


def append(path, content):
    with open(path, "ab") as file:
        file.write(content)


def failed_close():
    (THERE / "file").write_bytes(b"first")
    reader, idle, writer = (patiently(os.open, HERE / "file", it) for it in [os.O_RDONLY, os.O_RDWR, EMPTY])
    os.write(writer, b"failed" * 20_000)
    with outage():
        fails(errno.EIO, os.close, writer)
    (THERE / "file").write_bytes(b"second")
    assert patiently((HERE / "file").read_bytes) == b"second"
    os.fsync(reader)
    os.close(idle)
    os.close(reader)
    assert (THERE / "file").read_bytes() == b"second"


def own_timeout():
    (THERE / "log").write_bytes(b"")
    log, written = patiently(os.open, HERE / "log", os.O_RDWR | os.O_APPEND), bytearray()

    def takes_effect_unanswered():
        for line in b"synced ", b"in doubt ":
            patiently(os.fsync, log)
            os.write(log, line)
            written.extend(line)
        # Or the save would fail at fetching the file's start. To read any further would save the last line.
        assert patiently(os.pread, log, len(written) - len(line), 0) == written[: -len(line)]
        with outage():
            fails(errno.EIO, os.fsync, log)
        # A new leader may have dropped it. The saves give it time.
        for _ in range(20):
            (THERE / "other").write_bytes(b"")
        return outcome((THERE / "log").read_bytes) == written

    until(takes_effect_unanswered)
    os.write(log, b"end")
    patiently(os.fsync, log)
    assert patiently(os.pread, log, 4096, 0) == (THERE / "log").read_bytes() == written + b"end"
    os.close(log)


def deleted_here():
    for remove in os.unlink, lambda path: os.rename(path, HERE / "moved"):
        (HERE / "file").write_bytes(b"old")
        old = os.open(HERE / "file", os.O_RDWR)
        (THERE / "file").write_bytes(b"theirs")
        remove(HERE / "file")
        (HERE / "file").write_bytes(b"precious")
        os.ftruncate(old, 0)
        os.write(old, b"late")
        os.close(old)
        assert (THERE / "file").read_bytes() == b"precious"
    assert (THERE / "moved").read_bytes() == b"late"


def path_taken_there():
    def move_directory(run):
        run.rename(f"{run}-old")
        run.mkdir()

    def rename(run):
        (run / "file").rename(run / "old")

    ways = move_directory, rename, lambda run: (run / "file").unlink()
    for number, (flags, vacate) in enumerate((flags, way) for flags in [EMPTY, APPEND] for way in ways):
        here, there = HERE / f"{number}", THERE / f"{number}"
        here.mkdir()
        monday = os.open(here / "file", flags)
        idle = os.open(here / "file", os.O_RDONLY)
        vacate(there)
        (there / "file").write_bytes(b"tuesday")
        os.write(monday, b"monday")
        if vacate is move_directory:
            os.close(monday)
            assert Path(f"{there}-old/file").read_bytes() == b"monday"
        elif vacate is rename:
            os.close(monday)
            assert (there / "old").read_bytes() == b"monday"
        else:
            fails(errno.ESTALE, os.close, monday)
        assert outcome(os.utime, idle, (1, 1)) == (None if vacate is rename else "ESTALE")
        assert (there / "file").stat().st_mtime > 1
        assert (here / "file").read_bytes() == (there / "file").read_bytes() == b"tuesday"


def moved_directory():
    (HERE / "run").mkdir()
    (HERE / "other").touch()
    os.chdir(HERE / "run")
    Path("file").touch()
    (THERE / "run").rename(THERE / "archive")
    (THERE / "run/empty").mkdir(parents=True)
    (THERE / "run/file").write_bytes(b"tuesday")
    for call in os.stat, os.unlink, lambda name: os.rename(name, HERE / "taken"):
        fails(errno.ESTALE, call, "file")
    for call in os.mknod, os.mkdir:
        fails(errno.ESTALE, call, "new")
    fails(errno.ENOENT, os.rmdir, "empty")
    fails(errno.ESTALE, os.rename, HERE / "other", "file")
    fails(errno.ESTALE, os.listdir, ".")
    fails(errno.ESTALE, os.utime, ".")
    assert (HERE / "run/file").read_bytes() == b"tuesday"
    assert sorted(os.listdir(HERE / "run")) == ["empty", "file"]

    # A whole path leads to the new directory at once.
    (HERE / "run/empty/logs").mkdir()
    (THERE / "run/empty").rename(THERE / "used")
    (THERE / "run/empty").mkdir()
    (HERE / "run/empty/logs").mkdir()

    # A directory that is moved from here takes whoever stands in it along.
    os.chdir(HERE / "run")
    (HERE / "run").rename(HERE / "archive/run")
    os.unlink("file")
    assert os.listdir(THERE / "archive/run") == ["empty"]


def one_version():
    size = 8 << 20
    (HERE / "file").write_bytes(b"1" * size)
    reader, appender = os.open(HERE / "file", os.O_RDONLY), os.open(HERE / "file", APPEND)
    assert os.pread(reader, 1, 0) == b"1"
    os.write(appender, b"x")
    (THERE / "file").write_bytes(b"2" * size)
    os.fsync(appender)
    os.write(appender, b"y")
    os.close(appender)
    assert (HERE / "file").read_bytes() == b"2" * size + b"xy"
    assert outcome(os.pread, reader, 1, size - 1) in [b"1", "ESTALE"]


def last_save():
    logger = os.open(HERE / "log", APPEND)
    expected = b""
    for _ in range(3):
        os.write(logger, b"mine ")
        append(THERE / "log", b"theirs ")
        expected += b"theirs mine "
        assert (HERE / "log").read_bytes() == expected
    os.write(logger, b"end")
    assert (HERE / "log").read_bytes() == expected + b"end"
    os.close(logger)
    assert (THERE / "log").read_bytes() == expected + b"end"

    for flags in EMPTY, os.O_RDWR:
        writer = os.open(HERE / "log", flags)
        os.write(writer, b"mine")
        (THERE / "log").write_bytes(b"theirs")
        assert (HERE / "log").read_bytes() == b"theirs"
        fails(errno.ESTALE, os.close, writer)
        assert (HERE / "log").read_bytes() == b"theirs"


def redirect():
    for start in b"", b"start", b"large" * (1 << 20):
        file = os.open(HERE / "file", EMPTY)
        os.write(file, start)
        os.close(os.dup(file))
        (THERE / "file").write_bytes(b"theirs")
        assert "ESTALE" in [outcome(os.write, file, b"mine"), outcome(os.close, file)]
        assert (THERE / "file").read_bytes() == b"theirs"


def in_child(action):
    """Starts it in a process of its own. Returns a function that waits for that, and says whether it returned true."""
    if (child := os.fork()) == 0:
        try:
            os._exit(0 if action() else 1)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(2)
    return lambda: os.waitpid(child, 0)[1] == 0


def busy_rival():
    done = HERE.parent / "done"

    def keep_appending():
        until(lambda: append(THERE / "file", b"t") or done.exists(), pause=0)
        return True

    rivals = [in_child(keep_appending) for _ in range(2)]
    try:
        for size in 10, 500_000, 3 << 20:
            append(HERE / "file", b"m" * size)
            until(lambda: outcome((THERE / "file").read_bytes)[-1:] == b"t")
            (HERE / "file").write_bytes(b"")
            until(lambda: isinstance(found := outcome((THERE / "file").read_bytes), bytes) and found)
    finally:
        done.touch()
        assert all([has_lasted() for has_lasted in rivals])
    assert set((THERE / "file").read_bytes()) == set(b"t")


def locks():
    def opened():
        return os.open(HERE / "file", os.O_RDWR | os.O_CREAT)

    def finds(expected, lock, *arguments):
        return in_child(lambda: outcome(lock, opened(), *arguments) == expected)()

    def gives_up_waiting(lock):
        def alarm(*_):
            raise OSError(errno.ETIME, "")

        file = opened()
        signal.signal(signal.SIGALRM, alarm)
        return outcome(lambda: (signal.setitimer(signal.ITIMER_REAL, 0.2), lock(file, fcntl.LOCK_EX))) == "ETIME"

    shared, alone = fcntl.LOCK_SH | fcntl.LOCK_NB, fcntl.LOCK_EX | fcntl.LOCK_NB
    for lock, other_family in (fcntl.flock, fcntl.lockf), (fcntl.lockf, fcntl.flock):
        holder = opened()
        lock(holder, alone)
        (THERE / "file").write_bytes(b"theirs")
        assert finds("EAGAIN", lock, shared) and finds(None, other_family, alone)
        assert in_child(lambda: gives_up_waiting(lock))()
        lock(holder, shared)
        assert finds(None, lock, shared) and finds("EAGAIN", lock, alone)
        waiter = in_child(lambda: os.close(holder) or lock(opened(), fcntl.LOCK_EX) is None)
        os.close(holder)
        assert waiter()

    # Ranges are split, and a lock says whose it is.
    holder = opened()
    fcntl.lockf(holder, fcntl.LOCK_EX, 30, 0)
    fcntl.lockf(holder, fcntl.LOCK_UN, 10, 10)
    for start, expected in (9, "EAGAIN"), (10, None), (19, None), (20, "EAGAIN"), (30, None):
        assert finds(expected, fcntl.lockf, alone, 1, start)
    question, answer = (struct.pack("hhqqi", fcntl.F_WRLCK, 0, *it) for it in [(25, 1, 0), (20, 10, os.getpid())])
    assert finds(answer, fcntl.fcntl, fcntl.F_GETLK, question)

    # Of two that wait for each other, one is told so.
    def cross(file, mine, theirs):
        told = outcome(fcntl.lockf, file, fcntl.LOCK_EX, 1, theirs)
        fcntl.lockf(file, fcntl.LOCK_UN, 1, mine)
        return told is not None

    child = in_child(lambda: fcntl.lockf(holder, fcntl.LOCK_EX, 1, 40) or cross(holder, 40, 0))
    free = struct.pack("hhqqi", fcntl.F_WRLCK, 0, 40, 1, 0)
    until(lambda: struct.unpack("hhqqi", fcntl.fcntl(holder, fcntl.F_GETLK, free))[0] == fcntl.F_WRLCK)
    assert cross(holder, 0, 40) != child()

    # The lock of an open file description goes with that.
    os.close(holder)
    holder = opened()
    fcntl.fcntl(holder, fcntl.F_OFD_SETLKW, free + bytes(4))
    assert finds("EAGAIN", fcntl.lockf, alone)
    os.close(holder)
    assert finds(None, fcntl.lockf, fcntl.LOCK_EX)


def far_times():
    (HERE / "file").touch()
    os.utime(HERE / "file", (0, 253_370_764_799))
    for seconds in 253_370_764_800, 9_000_000_000_000:
        fails(errno.EINVAL, os.utime, HERE / "file", (0, seconds))


def write_after_close(meanwhile):
    (HERE / "file").write_bytes(b"old")
    library, file = ctypes.CDLL(None), os.open(HERE / "file", os.O_RDWR)
    library.mmap.restype, size = ctypes.c_void_p, ctypes.c_size_t(3)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    pages = ctypes.c_void_p(library.mmap(None, size, protection, mmap.MAP_SHARED, file, ctypes.c_long(0)))
    os.close(file)
    ctypes.memmove(pages, b"new", 3)
    with meanwhile:
        assert library.munmap(pages, size) == 0
        os.kill(int(os.environ["MOUNT_PID"]), signal.SIGTERM)
        until(lambda: f" {HERE} " not in Path("/proc/self/mounts").read_text())


def mapped_at_exit():
    write_after_close(outage())


def mapped_and_overtaken():
    @contextlib.contextmanager
    def overtaken():
        (THERE / "file").write_bytes(b"theirs")
        yield

    write_after_close(overtaken())


def lost_page():
    (THERE / "file").write_bytes(b"old")
    scratch, file = HERE.parent / "scratch", os.open(HERE / "file", os.O_RDWR)
    scratch.rmdir()
    with mmap.mmap(file, 0) as pages:
        pages[:] = b"new"
    scratch.mkdir()
    fails(errno.ENOENT, os.fsync, file)
    fails(errno.ENOENT, os.close, file)
    append(HERE / "file", b"er")
    assert (THERE / "file").read_bytes() == b"older"


if __name__ == "__main__":
    globals()[sys.argv[1]]()
