"""A save carries only what has changed, and no unsaved byte is deleted: standing.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import errno
import itertools
import os
import signal
import sys

from remote import Remote, log_of
from saving import SCRATCH, paused_mount, shell
from scenarios import HERE, THERE, fails, outcome
from sharing import EMPTY, outage, patiently, until


def old_truncation():
    first, second = (
        Remote(it, "file = os.open('table', O_RDWR | O_CREAT | O_TRUNC)") for it in (HERE, THERE)
    )
    step = "lockf(file, LOCK_EX, 4, {0}); old = os.pread(file, 8, 0); os.pwrite(file, {1}, {0}); os.close(file); old"
    assert first.ask(step.format(0, b"AAAA")) == b""
    assert second.ask(step.format(4, b"BBBB")) == b"AAAA"
    assert (HERE / "table").read_bytes() == b"AAAABBBB"


def creators_range():
    creator = Remote(HERE, "file = os.open('table', O_RDWR | O_CREAT | O_TRUNC)")
    creator.do("lockf(file, LOCK_EX, 4, 0); os.pwrite(file, b'AA', 0); os.fsync(file)")
    Remote(
        THERE,
        "file = os.open('table', O_RDWR); lockf(file, LOCK_EX, 4, 4); os.pwrite(file, b'BBBB', 4); os.close(file)",
    )
    creator.do("os.pwrite(file, b'aa', 2); os.close(file)")
    assert (THERE / "table").read_bytes() == b"AAaaBBBB"


def merged_ranges():
    for locks in "lockf(file, LOCK_EX)", "lockf(file, LOCK_EX, 1, 0); lockf(file, LOCK_EX, 2, 1)":
        (HERE / "table").write_text("old\n")
        editor = Remote(HERE, f"file = os.open('table', O_RDWR); {locks}; os.write(file, b'new')")
        shell("echo line >> table", THERE)
        editor.do("os.close(file)")
        assert (THERE / "table").read_text() == "new\nline\n"


def ranges_of_a_lock_file():
    (HERE / "table").write_bytes(b"....")
    first = "table, lock = os.open('table', O_RDWR), os.open('lock', O_RDWR | O_CREAT)"
    editors = [Remote(root, first) for root in [HERE, THERE] * 2]
    for letter in b"abc":
        for at, editor in enumerate(editors):
            editor.do(f"lockf(lock, LOCK_EX, 1, {at})")
        for at, editor in enumerate(editors):
            editor.do(f"os.pwrite(table, bytes([{letter}]), {at})")
        for at, editor in enumerate(editors):
            editor.do(f"lockf(lock, LOCK_UN, 1, {at})")
        assert (THERE / "table").read_bytes() == bytes([letter] * 4)


def later_mode():
    writer = Remote(HERE, "out = open('out', 'wb', 0); out.write(b'results')")
    (HERE / "out").chmod(0o666)
    (THERE / "out").chmod(0o600)
    for step in "pass", "out.close()":
        writer.do(step)
        assert [(root / "out").stat().st_mode & 0o777 for root in (HERE, THERE)] == [0o600] * 2
    assert (THERE / "out").read_text() == "results"


def mode_of_a_working_directory():
    (THERE / "results").mkdir()
    (THERE / "results/file").touch()
    user = Remote(HERE / "results")
    # Modes do not hold root back.
    user.do("if os.geteuid() == 0: os.setgroups([]); os.setgid(65534); os.setuid(65534)")
    refused = dict.fromkeys(["os.listdir()", "open('file').close()", "os.remove('file')"], "EACCES")
    for call, expected in {"os.stat('.').st_mode & 0o777": 0, **refused}.items():
        (THERE / "results").chmod(0o777)
        assert user.ask("os.listdir()") == ["file"]
        (THERE / "results").chmod(0)
        assert user.ask(call) == expected, call


def owner_of_a_new_file():
    (THERE / "work").mkdir()
    (THERE / "work").chmod(0o777)
    user = Remote(HERE / "work")
    user.do("if os.geteuid() == 0: os.setgroups([]); os.setgid(65534); os.setuid(65534)")
    assert user.ask("os.system('echo 1 >x && cp -p x y')") == 0
    assert user.ask("os.stat('y').st_uid == os.geteuid()")


def order_of_times():
    names = ["data", "more", "index"]
    for mode, save in itertools.product(["wb", "ab"], ["index.close()", "os.fchmod(index.fileno(), 0o600)"]):
        writer = Remote(HERE, f"index, more, data = (open(it, '{mode}', 0) for it in {names[::-1]})")
        writer.do(f"data.write(b'records'); more.write(b'records'); index.write(b'index'); {save}")
        times = [(THERE / it).stat().st_mtime_ns for it in names]
        assert (THERE / "data").read_bytes().endswith(b"records")
        writer.do("index.close(); more.close(); data.close()")
        assert times[0] < times[1] < times[2]
        assert [[(root / it).stat().st_mtime_ns for it in names] for root in (HERE, THERE)] == [times] * 2


def make_beside_a_writer_of_two_files():
    shell("printf 'copy: source\\n\\tcp source copy\\n' > Makefile", HERE)
    steps = [
        "file.write(b'new')",
        "other = open('progress', 'wb', 0); other.write(b'written'); other.close()",
    ]
    for mode, steps_before_make in itertools.product(["r+b", "wb", "ab"], [1, 2]):
        shell("rm -f copy; printf old > source", HERE)
        writer = Remote(HERE, f"file = open('source', '{mode}', 0)")
        writer.do("; ".join(steps[:steps_before_make]))
        shell("make", THERE)
        writer.do("; ".join([*steps[steps_before_make:], "file.close()"]))
        assert shell("make -s; cat copy", THERE) == ("oldnew" if mode == "ab" else "new")


def earlier_write_is_refused():
    (HERE / "data").write_text("old")
    writer = Remote(HERE, "data, index = os.open('data', O_WRONLY), os.open('index', O_WRONLY | O_CREAT)")
    writer.do("os.write(data, b'new'); os.write(index, b'index')")
    (THERE / "data").write_text("theirs")
    assert [writer.ask(f"os.close({it})") for it in ("index", "data")] == [None, "ESTALE"]
    assert (THERE / "data").read_text() == "theirs"


def stopped_mount():
    mount = int(os.environ["MOUNT_PID"])
    closed, still_open = (patiently(os.open, HERE / name, EMPTY) for name in ("closed", "open"))
    os.write(closed, b"put off"), os.write(still_open, b"never closed")
    with outage():
        fails(errno.EIO, os.close, closed)
        until(
            lambda: os.kill(mount, signal.SIGTERM) or outcome(os.fstat, still_open) == "ENOTCONN", pause=0.2
        )
    assert sorted(it.read_bytes() for it in SCRATCH.iterdir()) == [b"never closed", b"put off"]
    assert all(str(it) in log_of(HERE) for it in SCRATCH.iterdir())


def many_refusals():
    for number in range(110):
        (THERE / "file").write_text("first")
        file = os.open(HERE / "file", os.O_WRONLY)
        os.write(file, b"%05d" % number)
        (THERE / "file").write_text("theirs")
        fails(errno.ESTALE, os.close, file)
    until(lambda: log_of(HERE).count("are lost") == 110)
    assert sorted(int(it.read_bytes()) for it in SCRATCH.iterdir()) == list(range(110))


def landed_before_the_lock_expired():
    holder = Remote(HERE)
    until(
        lambda: (
            holder.ask(
                "lock = open('lock', 'a'); flock(lock, LOCK_EX); out = os.open('out', O_WRONLY | O_CREAT)"
            )
            is None
        )
    )
    holder.do("os.write(out, b'results')")
    with contextlib.ExitStack() as afterwards:
        with outage():
            assert holder.ask("os.close(out)") == "EIO"
            afterwards.enter_context(paused_mount())
        shell("flock lock true", THERE)
    until(lambda: "are lost" in log_of(HERE) or "has now been saved" in log_of(HERE))
    # A new leader may have dropped the save.
    assert (THERE / "out").read_bytes() == (b"" if "are lost" in log_of(HERE) else b"results")


def edit_beside_a_follower():
    (THERE / "list").write_text("a")
    editor = Remote(HERE, "file = open('list', 'r+b', 0); file.read()")
    shell("printf b >> list", THERE)
    # Each `fstat` lets the mount look for appends.
    editor.do("for _ in range(15): os.fstat(file.fileno()); time.sleep(0.1)")
    assert editor.ask("file.seek(0); file.write(b'A'); file.truncate(); file.close()") == "ESTALE"
    assert (THERE / "list").read_text() == "ab"


def unrelated_locks():
    (THERE / "count").write_text("0")
    opens = "lock = open(f'{os.getpid()}', 'w'); lockf(lock, LOCK_EX); file = os.open('count', O_RDWR)"
    counters = [Remote(root, f"{opens}; os.write(file, b'1')") for root in (HERE, THERE)]
    assert [it.ask("os.close(file)") for it in counters] == [None, "ESTALE"]


def writers_mode():
    shell("mkdir run; printf secret > run/file; chmod 600 run/file", HERE)
    writer = Remote(HERE, "file = os.open('run/file', O_WRONLY | O_TRUNC); os.write(file, b'public')")
    (THERE / "run").rename(THERE / "moved")
    writer.do("os.fchmod(file, 0o644)")
    assert shell("stat -c %a moved/file; cat moved/file", THERE).split() == ["644", "public"]


if __name__ == "__main__":
    globals()[sys.argv[1]]()
