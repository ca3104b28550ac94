"""The files that a lock shows and saves: covering.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import sys
from pathlib import Path

from locking import connected, insert, on_both
from saving import program, shell
from scenarios import HERE, THERE, fails, outcome
from sharing import APPEND, append, until

# Every user of a `-shm` file has a shared lock on this byte.
SQLITE_USERS_BYTE = 128


def reader_beside_a_holder(lock):
    """Starts a program that has `data` and `lock` open. For each line of input it locks a byte, and prints the data."""
    return program(
        f"import sys; data, lock = (os.open('{HERE}/' + it, os.O_RDWR) for it in ['data', '{lock}'])\n"
        "os.pread(data, 9, 0)",
        "for byte, _ in enumerate(sys.stdin, 1):\n"
        "    fcntl.lockf(lock, fcntl.LOCK_SH, 1, byte); print(os.pread(data, 9, 0).decode(), flush=True)",
    )


def every_lock_shows():
    def read():
        print(file=reader.stdin, flush=True)
        return reader.stdout.readline().strip()

    for name in "plain", "mapped":
        shell(f"printf first > data; printf 0 > {name}", HERE)
        reader = reader_beside_a_holder(name)
        print(file=reader.stdin, flush=True)
        (THERE / "data").write_text("second")
        with open(HERE / "data", "r+b", 0) as data, open(HERE / name, "r+b") as lock:
            with mmap.mmap(lock.fileno(), 1) if name == "mapped" else contextlib.nullcontext():
                fcntl.lockf(lock, fcntl.LOCK_SH, 1)
                assert read() == "second"
                for text in "a third", "a fourth":
                    fcntl.lockf(lock, fcntl.LOCK_EX, 1)
                    os.pwrite(data.fileno(), text.encode(), 0)
                    fcntl.lockf(lock, fcntl.LOCK_SH, 1)
                    assert read() == text
        reader.communicate()


def second_descriptor():
    (HERE / "file").write_text("first")
    with open(HERE / "file", "rb", 0) as early:
        assert early.read() == b"first"
        (THERE / "file").write_text("second")
        with open(HERE / "file") as late:
            fcntl.lockf(late, fcntl.LOCK_SH)
            assert os.pread(early.fileno(), 9, 0) == b"second"


def opened_during_a_lock():
    (HERE / "data").write_text("first")
    # This splits an `open` where another thread's lock can fall: after the lookup.
    looked_up = os.open(HERE / "data", os.O_PATH)
    os.close(os.open(HERE / "lock", os.O_CREAT))
    (THERE / "data").write_text("second")
    fcntl.flock(os.open(HERE / "lock", os.O_RDONLY), fcntl.LOCK_SH)
    assert os.read(os.open(f"/proc/self/fd/{looked_up}", os.O_RDWR), 9) == b"second"


def relatives():
    def read_under_the_lock(then):
        (HERE / "data").write_text("first")
        reader = program(
            f"data = os.open('{HERE}/data', os.O_RDWR); os.pread(data, 9, 0); {then}",
            f"fcntl.flock(os.open('{HERE}/lock', 0), fcntl.LOCK_EX); print(os.pread(data, 9, 0).decode())",
        )
        until(lambda: not then or reader.poll() == 0)
        (THERE / "data").write_text("second")
        return reader.communicate("\n")[0]

    with open(HERE / "lock", "w"):
        assert read_under_the_lock("") == "second\n"
    assert read_under_the_lock("os.fork() and os._exit(0)") == "second\n"


def deleted_lock_file():
    def count(root, _):
        def has_counted():
            with open(root / "lock", "a") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if os.fstat(lock.fileno()).st_nlink == 0:
                    return False
                (root / "count").write_text(str(int((root / "count").read_text()) + 1))
                (root / "lock").unlink()
                append(turns, b".")
                mine.append(1)
                return True

        # A waiter loses its place with each deleted file, so only the group is sure to get on.
        mine = []
        while len(mine) < 40:
            before = turns.stat().st_size
            until(lambda before=before: has_counted() or turns.stat().st_size > before, pause=0)

    (turns := HERE.parent / "turns").touch()
    (HERE / "count").write_text("0")
    on_both(count, each=3)
    assert (THERE / "count").read_text() == "240"


def lock_file_loses_its_name():
    (HERE / "mapped").write_bytes(b"-")
    log, pages = os.open(HERE / "log", APPEND), mmap.mmap(os.open(HERE / "mapped", os.O_RDWR), 1)
    for letter, take_away in (b"d", os.unlink), (b"m", lambda path: path.rename(HERE / "moved")):
        with open(HERE / "lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            os.write(log, letter)
            pages[:] = letter
            take_away(HERE / "lock")
            assert (THERE / "log").read_bytes()[-1:] == (THERE / "mapped").read_bytes() == letter


def unmapped_after_the_lock():
    (HERE / "mapped").write_bytes(b"-")
    file = os.open(HERE / "mapped", os.O_RDWR)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    for byte in range(20):
        # Python's own maps close a descriptor as they go, which would save the file.
        page = ctypes.c_void_p(libc.mmap(None, 1, mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0)))
        with open(HERE / "lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            ctypes.memset(page, byte, 1)
        libc.munmap(page, 1)
        with open(THERE / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_SH)
            assert (THERE / "mapped").read_bytes() == bytes([byte])


def refused_draft():
    shell("printf first > data; touch lock", HERE)
    data, lock = (os.open(HERE / name, os.O_RDWR) for name in ["data", "lock"])
    fcntl.lockf(lock, fcntl.LOCK_EX, 2)
    os.write(data, b"lost")
    (THERE / "data").write_text("second")
    for byte in 0, 1:
        fails(errno.ESTALE, fcntl.lockf, lock, fcntl.LOCK_UN, 1, byte)
    fails(errno.ESTALE, fcntl.lockf, lock, fcntl.LOCK_SH)
    fails(errno.ESTALE, os.close, data)
    until(lambda: outcome(fcntl.lockf, lock, fcntl.LOCK_EX) is None)


def stop_once_open(process, ending):
    descriptors = Path(f"/proc/{process.pid}/fd")
    until(lambda: any(outcome(os.readlink, it).endswith(ending) for it in descriptors.iterdir()))
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


def sqlite_waiter():
    """A program opens the database and its log, and waits for the `-shm` file while another machine commits."""
    for mode in "rw", "ro":
        shell("rm -f lab.db*", THERE)
        with contextlib.ExitStack() as stack:
            with connected(THERE) as database:
                database.executescript("pragma journal_mode = wal; create table samples (n, padding)")
                waiter = program(
                    f"import sqlite3; database = sqlite3.connect('file:{HERE}/lab.db?mode={mode}', uri=True)",
                    "while True:\n"
                    "    try: print(*database.execute('select count(*) from samples').fetchone()); break\n"
                    "    except sqlite3.OperationalError as error: assert 'locking protocol' in str(error)",
                )
                stack.callback(waiter.kill)
                print(file=waiter.stdin, flush=True)
                stop_once_open(waiter, "-wal")
                shell("cat lab.db lab.db-wal > /dev/null", HERE)
                insert(THERE, 1)
                if mode == "ro":
                    database.execute("pragma wal_checkpoint(truncate)").fetchall()
            # A neighbour gets in first. It empties the index, as SQLite does, and the waiter is the one to rebuild it.
            index = stack.enter_context(open(HERE / "lab.db-shm", "r+b"))
            fcntl.lockf(index, fcntl.LOCK_EX, 1, SQLITE_USERS_BYTE)
            index.truncate(3)
            fcntl.lockf(index, fcntl.LOCK_SH, 1, SQLITE_USERS_BYTE)
            waiter.send_signal(signal.SIGCONT)
            assert waiter.communicate()[0] == "1\n"


def sqlite_two_logs():
    for name in "lab.db", "lab.db-wal":
        shell("touch lab.db lab.db-wal lab.db-shm", HERE)
        opens = f"os.open('{HERE}/{name}', os.O_RDWR); fcntl.lockf(os.open('{HERE}/lab.db-shm', 2), fcntl.LOCK_SH)"
        with open(HERE / name, "r+") as early, open(HERE / "lab.db-shm", "r+") as index:
            (THERE / name).write_text("new")
            late = program(opens)
            fails(errno.ENOLCK, fcntl.lockf, index, fcntl.LOCK_SH)
            late.communicate("\n")
            fcntl.lockf(index, fcntl.LOCK_SH)
            assert early.read() == "new"
            program(opens).communicate("\n")


if __name__ == "__main__":
    globals()[sys.argv[1]]()
