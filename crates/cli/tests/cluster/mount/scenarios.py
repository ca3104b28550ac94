"""What programs do in two mounts of one cluster: scenarios.py SCENARIO HERE THERE"""

import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE, THERE = Path(sys.argv[2]), Path(sys.argv[3])
SIZES = [0, 1, 100, 4096, 65_536, 65_537, 1 << 20, (2 << 20) + 3]


def outcome(action, *arguments):
    try:
        return action(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def fails(code, action, *arguments):
    found = outcome(action, *arguments)
    assert found == errno.errorcode[code], f"{found} instead of {errno.errorcode[code]}"


def edit(path, seed):
    """Opens a file, and reads, writes, resizes and syncs it at random. Returns what it read."""
    chance = random.Random(seed)
    flags = os.O_RDWR | os.O_CREAT | chance.choice([0, 0, os.O_APPEND, os.O_TRUNC, os.O_EXCL])
    file, seen = os.open(path, flags), []
    for _ in range(chance.randrange(8)):
        os.lseek(file, chance.randrange(chance.choice(SIZES) + 1), os.SEEK_SET)
        size = chance.choice(SIZES)
        kind = chance.choice(["write", "write", "read", "read", "truncate", "sync"])
        if kind == "write":
            os.write(file, chance.randbytes(size))
        elif kind == "read":
            seen.append(hash(os.read(file, size)))
        elif kind == "truncate":
            os.ftruncate(file, size)
        else:
            os.fsync(file)
        seen.append(os.fstat(file).st_size)
    os.close(file)
    return seen


def contents(root):
    return {str(path.relative_to(root)): path.is_dir() or hash(path.read_bytes()) for path in root.rglob("*")}


def random_changes():
    """Each step is taken on either mount, and on a local disk, and must turn out the same."""
    chance = random.Random(1)
    with tempfile.TemporaryDirectory() as local:
        local = Path(local)
        for root in HERE, local:
            (root / "folder").mkdir()
        for step in range(600):
            one, other = (chance.choice(["", "folder/"]) + chance.choice("abc") for _ in range(2))
            size = chance.choice(SIZES)
            action = chance.choice([
                *[lambda root: edit(root / one, step)] * 4,
                *[lambda root: hash((root / one).read_bytes())] * 2,
                lambda root: os.rename(root / one, root / other),
                lambda root: os.truncate(root / one, size),
                lambda root: os.unlink(root / one),
                lambda root: sorted(os.listdir((root / one).parent)),
            ])
            found, expected = outcome(action, chance.choice([HERE, THERE])), outcome(action, local)
            assert found == expected, (step, found, expected)
        assert contents(HERE) == contents(THERE) == contents(local)


def names_and_times():
    (HERE / "a/b").mkdir(parents=True)
    (HERE / "empty").mkdir()
    fails(errno.EEXIST, os.mkdir, THERE / "a")
    fails(errno.ENOTEMPTY, os.rmdir, HERE / "a")
    fails(errno.ENOTEMPTY, os.rename, HERE / "empty", HERE / "a")
    fails(errno.EINVAL, os.rename, HERE / "a", HERE / "a/b/c")

    # An open file follows its directory, and appears whole under a name that it takes.
    with open(HERE / "a/b/file", "wb", buffering=0) as file:
        file.write(b"one")
        os.rename(HERE / "a", HERE / "empty")
        os.rename(HERE / "empty/b/file", HERE / "file")
        assert (THERE / "file").read_bytes() == b"one"
        file.write(b" two")
        assert (HERE / "file").read_bytes() == b"one two"
    assert (THERE / "file").read_bytes() == b"one two"
    assert sorted(os.listdir(THERE)) == ["empty", "file"]

    # A directory that has gone is not made again.
    os.rmdir(THERE / "empty/b")
    fails(errno.ENOENT, (HERE / "empty/b/late").touch)

    # Whoever has a file open keeps its bytes when it is replaced or removed here.
    large = random.randbytes(3 << 20)
    (THERE / "large").write_bytes(large)
    with open(HERE / "large", "rb") as replaced, open(HERE / "file", "r+b") as removed:
        os.replace(HERE / "file", HERE / "large")
        os.unlink(HERE / "large")
        removed.write(b"ONE")
        removed.seek(0)
        assert (replaced.read(), removed.read()) == (large, b"ONE two")
    assert os.listdir(THERE) == ["empty"]

    (HERE / "mapped").write_bytes(bytes(10_000))
    with open(HERE / "mapped", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        fcntl.flock(file, fcntl.LOCK_EX)
        pages[5000:5003] = b"abc"
        pages.flush()
        assert (THERE / "mapped").read_bytes()[4999:5004] == b"\0abc\0"

    def modified(name):
        return os.stat(THERE / name).st_mtime_ns

    past = 1_000_000_000_123_456_000
    with open(HERE / "copied", "wb", buffering=0) as file:
        file.write(b"kept")
        os.utime(file.fileno(), ns=(past, past))
    os.rename(HERE / "copied", HERE / "moved")
    assert modified("moved") == past
    for change in lambda path: path.write_text("new"), Path.touch, lambda path: os.truncate(path, 1):
        os.utime(HERE / "moved", ns=(past, past))
        assert modified("moved") == past
        before = time.time_ns()
        change(HERE / "moved")
        # The cluster has a clock of its own.
        assert before - 60e9 < modified("moved") < time.time_ns() + 60e9
    os.utime(THERE / "empty", ns=(past, past))
    assert modified("empty") == past


def open_directories():
    (HERE / "folder").mkdir()
    (HERE / "folder/gone").touch()
    first, second, third = (os.open(HERE / "folder", os.O_RDONLY) for _ in range(3))
    os.close(os.open("own", os.O_WRONLY | os.O_CREAT, dir_fd=first))
    (THERE / "folder/gone").rename(THERE / "folder/theirs")
    assert sorted(os.listdir(first)) == ["own", "theirs"]
    os.unlink("own", dir_fd=first)
    assert os.listdir(first) == ["theirs"]

    # No descriptor comes to list another directory of the same name.
    (THERE / "folder").rename(THERE / "moved")
    (THERE / "folder").mkdir()
    fails(errno.ESTALE, os.listdir, first)
    assert os.listdir(second) == ["theirs"]
    (THERE / "moved/theirs").unlink()
    (THERE / "moved").rmdir()
    (THERE / "folder/new").touch()
    assert outcome(os.listdir, third) in ([], "ESTALE")


def move_onto_itself():
    # Linux now takes one directory for two, and so passes on a rename that it would otherwise answer itself.
    (HERE / "folder").mkdir()
    before = os.open(HERE / "folder", os.O_RDONLY)
    (THERE / "folder").rename(THERE / "away")
    (HERE / "away").rename(HERE / "folder")
    with open(HERE / "folder/file", "wb", buffering=0) as file:
        file.write(b"one")
        os.rename("file", HERE / "folder/file", src_dir_fd=before)
        file.write(b" two")
    assert (THERE / "folder/file").read_bytes() == b"one two"


def former_parent_removed():
    (HERE / "outer/inner").mkdir(parents=True)
    (HERE / "outer/inner/file").touch()
    outer, inner = (os.open(HERE / path, os.O_RDONLY) for path in ["outer", "outer/inner"])
    writer = os.open(HERE / "outer/inner/file", os.O_WRONLY)
    (THERE / "outer/inner").rename(THERE / "inner")
    (HERE / "outer").rmdir()
    fails(errno.ENOENT, lambda: os.stat("inner", dir_fd=outer))
    fails(errno.ESTALE, lambda: os.stat("file", dir_fd=inner))
    fails(errno.ESTALE, lambda: os.unlink("file", dir_fd=inner))
    os.write(writer, b"late")
    os.close(writer)
    assert (THERE / "inner/file").read_bytes() == b"late"


def buried():
    long = "/".join(["x" * 250] * 9)
    (HERE / "run" / long).mkdir(parents=True)
    (HERE / "archive" / long).mkdir(parents=True)
    for name in ["kept", "moved", "removed"]:
        (HERE / "run" / long / name).write_text(name)
    (HERE / "run").rename(HERE / "archive" / long / "run")

    # Linux takes no such path in one piece.
    os.chdir(THERE / "archive" / long)
    os.chdir(f"run/{long}")
    with open("kept", "a") as file:
        file.write(" and added to")
    assert Path("kept").read_text() == "kept and added to"
    os.rename("moved", THERE / "near")
    assert (THERE / "near").read_text() == "moved"
    os.remove("removed")
    fails(errno.ENAMETOOLONG, Path("new").touch)
    fails(errno.ENAMETOOLONG, os.rename, "kept", "new")
    assert os.listdir() == ["kept"]


def unsupported():
    file, other = HERE / "file", HERE / "other"
    file.write_text("text")
    fails(errno.EILSEQ, os.symlink, b"\xff", other)
    fails(errno.EPERM, os.link, file, other)
    fails(errno.EINVAL, os.utime, file, (-1, -1))
    fails(errno.ENOTSUP, os.setxattr, file, "user.colour", b"red")
    fails(errno.ENOTSUP, os.getxattr, file, "user.colour")
    fails(errno.ENOTSUP, os.open, HERE, os.O_TMPFILE | os.O_RDWR)
    fails(errno.ENAMETOOLONG, (HERE / ("n" * 256)).touch)
    fails(errno.EILSEQ, os.mkdir, bytes(HERE) + b"/\xff")

    other.touch()
    library, here, exchange = ctypes.CDLL(None, use_errno=True), -100, 2
    assert library.renameat2(here, bytes(file), here, bytes(other), exchange) == -1
    assert ctypes.get_errno() == errno.EINVAL
    with open(file, "r+b") as opened:
        assert library.fallocate(opened.fileno(), 0, ctypes.c_long(0), ctypes.c_long(100)) == -1
        assert ctypes.get_errno() == errno.ENOTSUP


def two_writers():
    def append(writer):
        for number in range(40):
            with open([HERE, THERE][writer % 2] / "log", "a") as log:
                log.write(f"{writer} {number}\n")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append, range(4)))
    lines = [line.split() for line in (HERE / "log").read_text().splitlines()]
    for writer in range(4):
        assert [int(number) for who, number in lines if who == str(writer)] == list(range(40))

    def race(flags, meanwhile, before="first"):
        (HERE / "file").write_text(before)
        file = os.open(HERE / "file", os.O_WRONLY | flags)
        os.write(file, b"HE")
        meanwhile(THERE / "file")
        return outcome(os.close, file), outcome((THERE / "file").read_text)

    def rewrite(path):
        path.write_text("second")

    assert race(os.O_APPEND, rewrite) == (None, "secondHE")
    assert race(os.O_TRUNC, rewrite) == ("ESTALE", "second")
    assert race(0, rewrite) == ("ESTALE", "second")
    assert race(0, rewrite, before="") == ("ESTALE", "second")

    # A second descriptor keeps Linux from releasing the refused draft, which it may anyway do late.
    (HERE / "file").write_text("first")
    with open(HERE / "file"):
        assert race(0, rewrite) == ("ESTALE", "second")
        assert (HERE / "file").read_text() == "second"
    os.unlink(HERE / "file")
    assert race(os.O_TRUNC, os.unlink) == ("ESTALE", "ENOENT")


def racing_removal():
    with ThreadPoolExecutor(2) as pool:
        for number in range(150):
            (HERE / f"{number}").mkdir()
            (THERE / f"{number}").stat()
            removal = pool.submit(outcome, os.rmdir, HERE / f"{number}")
            time.sleep(number % 15 / 2000)
            made = outcome(os.mknod, THERE / f"{number}/file")
            assert (removal.result(), made) in [(None, "ENOENT"), ("ENOTEMPTY", None)]
            assert (f"{number}" in os.listdir(THERE)) == (removal.result() is not None)
            assert made or (THERE / f"{number}/file").exists()


def content(number):
    return random.Random(number).randbytes(SIZES[number % 7])


def write_until_killed():
    """Prints each number once its file is closed, and its line of the log is synced."""
    with open(HERE / "log", "ab", buffering=0) as log:
        for number in itertools.count():
            (HERE / f"{number}").write_bytes(content(number))
            log.write(b"%d\n" % number)
            os.fsync(log.fileno())
            print(number, flush=True)


def check_written():
    confirmed = int(sys.argv[4]) + 1
    logged = [int(line) for line in (THERE / "log").read_text().splitlines()]
    assert logged in [list(range(confirmed)), list(range(confirmed + 1))], logged
    for number in range(confirmed):
        assert (THERE / f"{number}").read_bytes() == content(number), number


if __name__ == "__main__":
    globals()[sys.argv[1]]()
