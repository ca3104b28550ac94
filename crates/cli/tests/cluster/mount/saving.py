"""Saves that are held up, and what tools see of changes: saving.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import errno
import mmap
import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from remote import Remote
from scenarios import HERE, THERE, fails, outcome
from sharing import APPEND, EMPTY, append, in_child, outage, patiently, until

SCRATCH = HERE.parent / "scratch"


def shell(script, folder=HERE.parent):
    return subprocess.check_output(["bash", "-euc", script], cwd=folder, text=True)


@contextlib.contextmanager
def paused_mount(which="MOUNT_PID"):
    mount = int(os.environ[which])
    os.kill(mount, signal.SIGSTOP)
    try:
        until(
            lambda: all(") T " in (it / "stat").read_text() for it in Path(f"/proc/{mount}/task").iterdir())
        )
        yield
    finally:
        os.kill(mount, signal.SIGCONT)


def program(first, then="pass"):
    """Starts a program and waits for its first part. A line on its input lets it go on."""
    source = f"import fcntl, os\n{first}\nprint(flush=True)\ninput()\n{then}"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    process = subprocess.Popen([sys.executable, "-c", source], text=True, **pipes)
    assert process.stdout.readline() == "\n"
    return process


def kept_through_an_outage():
    file = patiently(os.open, HERE / "out", EMPTY)
    content = os.urandom(3 << 20)
    os.write(file, content)
    with outage():
        fails(errno.EIO, os.close, file)
        assert [copy.read_bytes() for copy in SCRATCH.iterdir()] == [content]
    until(lambda: outcome((THERE / "out").read_bytes) == content)
    until(lambda: not os.listdir(SCRATCH))


def appends_through_an_outage():
    for number in range(3):
        here, there = HERE / f"{number}", THERE / f"{number}"
        rival = program(f"os.write(os.open('{there}', {APPEND}), b'same ')")
        mine = patiently(os.open, here, APPEND)
        os.write(mine, b"same ")
        with outage():
            fails(errno.EIO, os.close, mine)
            pause = paused_mount()
            pause.__enter__()
        # The unanswered save may now land, and be buried before its mount can look.
        with contextlib.ExitStack() as stack:
            stack.push(pause)
            rival.communicate("\n")
            append(there, b"theirs ")
        last = patiently(os.open, here, APPEND)
        os.write(last, b"last")
        outcome(os.close, last)
        until(lambda path=there: str(outcome(path.read_bytes)).endswith("last'"))
        assert sorted(there.read_bytes().split()) == [b"last", b"same", b"same", b"theirs"]


def late_save():
    for name, flags in ("rewritten", EMPTY), ("appended", APPEND):
        attempt = program(f"os.write(os.open('{HERE / name}', {flags}), b'half')")
        with paused_mount():
            attempt.kill()
            (THERE / name).write_bytes(b"whole")
        attempt.wait()
        report = re.compile(rf"changes to /{name} are lost.* are in (\S+)")
        until(lambda report=report: report.search(Path(f"{HERE}.log").read_text()))
        assert (THERE / name).read_bytes() == (HERE / name).read_bytes() == b"whole"
        assert Path(report.search(Path(f"{HERE}.log").read_text())[1]).read_bytes() == b"half"


def order_of_writes():
    for closes_first in 0, 1:
        texts = b"earlier", b"later"
        writers = [
            Remote(root, f"out = os.open('out', {EMPTY}); os.write(out, {text})")
            for root, text in zip([HERE, THERE], texts)
        ]
        answers = [writers[number].ask("os.close(out)") for number in (closes_first, 1 - closes_first)]
        assert answers == [None, "ESTALE"]
        assert (HERE / "out").read_bytes() == (THERE / "out").read_bytes() == texts[closes_first]


def last_gasp():
    attempt = program(
        f"file = os.open('{HERE}/out', {EMPTY})", "os.write(file, b'half'); os.kill(os.getpid(), 9)"
    )
    (THERE / "out").write_bytes(b"whole")
    attempt.communicate("\n")
    assert (HERE / "out").read_bytes() == (THERE / "out").read_bytes() == b"whole"

    alone = program(f"os.write(os.open('{HERE}/out', {EMPTY}), b'last words')")
    alone.kill(), alone.wait()
    assert (THERE / "out").read_bytes() == b"last words"


def marker_after_output():
    for number, mark in enumerate([os.mkdir, os.rmdir, os.mknod, os.unlink]):
        # Its save takes far longer than a change of a name.
        file, size = patiently(os.open, HERE / f"{number}", EMPTY), 20 << 20
        os.write(file, bytes(size))
        with outage():
            fails(errno.EIO, os.close, os.dup(file))
        until(lambda mark=mark: outcome(mark, HERE / "done") != "EIO")
        assert (THERE / f"{number}").stat().st_size == size
        assert (THERE / "done").exists() == (number % 2 == 0)


def moved_directory():
    for number, (flags, expected) in enumerate([(EMPTY, b"12"), (APPEND, b"old12"), (os.O_RDWR, b"12d")]):
        (HERE / "run/deep").mkdir(parents=True)
        (HERE / "run/deep/out").write_bytes(b"old")
        file = os.open(HERE / "run/deep/out", flags)
        os.write(file, b"1")
        (THERE / "run").rename(THERE / "moved")
        os.fsync(file)
        os.write(file, b"2")
        (THERE / "moved/deep").rename(THERE / f"{number}")
        (THERE / "moved").rmdir()
        os.close(file)
        assert (THERE / f"{number}/out").read_bytes() == expected

    writer = program(f"file = os.open('{HERE}/0/out', {EMPTY})", "os.write(file, b'late'); os.close(file)")
    shell("$TABLESTACK fs rm --recursive /0")
    writer.communicate("\n")
    assert writer.returncode == 1 and sorted(os.listdir(THERE)) == ["1", "2"]


def appends_from_a_map():
    def add(path, letter):
        with tempfile.TemporaryFile() as source:
            os.write(source.fileno(), letter * 100 + b"\n")
            for _ in range(100):
                with mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as body:
                    log = os.open(path, APPEND)
                    os.writev(log, [letter + b": ", body])
                    os.close(log)
        return True

    places = [
        (root / "log", bytes([letter])) for root, letter in zip([HERE, THERE] * 3, b"abcdef", strict=True)
    ]
    appenders = [in_child(lambda place=place: add(*place)) for place in places]
    assert all([has_ended_well() for has_ended_well in appenders])
    expected = [letter + b": " + letter * 100 for _, letter in places for _ in range(100)]
    assert sorted((THERE / "log").read_bytes().splitlines()) == expected


def waiting_reads():
    def is_in_read(reader):
        return Path(f"/proc/{reader.pid}/syscall").read_text().split()[1:2] == ["0x3"]

    for number in range(24):
        (THERE / f"{number}").write_bytes(b"x" * 200_000)
    readers = [
        program(f"os.open('{HERE}/{it}', os.O_RDONLY)", "assert os.read(3, 1) == b'x'") for it in range(24)
    ]
    draft = os.open(HERE / "draft", os.O_RDWR | os.O_CREAT)
    os.ftruncate(draft, 200_000)
    with outage():
        for reader in readers:
            print(file=reader.stdin, flush=True)
        until(lambda: all(map(is_in_read, readers)))
        assert os.read(draft, 200_000) == bytes(200_000)
    assert [reader.wait() for reader in readers] == [0] * 24
    assert "WARN" not in Path(f"{HERE}.log").read_text(), "a read had to time out first"


def following():
    append(THERE / "log", b"one ")
    with open(HERE / "log", "rb", buffering=0) as log:
        assert log.read() == b"one "
        append(THERE / "log", b"two")
        until(lambda: os.fstat(log.fileno()).st_size == 7)
        assert log.read() == b"two"


def no_append():
    rwf_noappend = 0x20
    with open(HERE / "records", "ab", buffering=0) as file:
        file.write(b"count=0;")
        if outcome(os.pwritev, file.fileno(), [b"1"], 6, rwf_noappend) == "ENOTSUP":
            return print("NOT TESTED: RWF_NOAPPEND takes Linux 6.9")
        file.write(b"row;")
    assert (THERE / "records").read_bytes() == b"count=1;row;"


def inode_numbers():
    def numbers(root):
        listed = {entry.name: entry.inode() for entry in os.scandir(root)}
        assert listed == {name: (root / name).stat().st_ino for name in listed}
        return listed

    shell("mkdir folder; echo 1 > one; echo 2 > two", HERE)
    before = numbers(HERE)
    (THERE / "one").write_text("again")
    assert numbers(HERE) == numbers(THERE) == before and len(set(before.values())) == 3


def large_directory():
    times = []
    for number in range(300):
        os.mknod(THERE / f"{number}")
        if number >= 280:
            times.append(HERE.stat().st_mtime_ns)
    assert times == sorted(set(times)) and THERE.stat().st_mtime_ns == times[-1]


def tar_and_make():
    shell(r"""
        mkdir here/data restored; echo old | tee here/data/{a,b,gone}; echo new | tee corrected here/moved
        printf 'index: data\n\tls data > index\n' > here/Makefile
        make -sC here; make -qC there
        # The cluster's clock may be a little ahead of the one that tar reads.
        until [ $(date +%s) -gt $(stat -c %Z here/index) ]; do sleep 0.1; done
        tar -g state -cf full.tar -C here data; now=$(date +%s)
        until touch here/clock; [ $(stat -c %Z here/clock) -gt $now ]; do sleep 0.1; done
        cp -p corrected there/data/a; mv there/moved there/data/b; echo more | $TABLESTACK fs put - /data/c
        make -sC here; rm there/data/gone; make -sC here; make -qC there
        tar -g state -cf increment.tar -C here data
        for archive in full increment; do tar -g /dev/null -xf $archive.tar -C restored; done
    """)
    assert shell("cat here/index restored/data/*").split() == ["a", "b", "c", "new", "new", "more"]


def git():
    log = shell("""
        git() { command git -c user.name=test -c user.email=test@example.org "$@"; }
        git init -q here/project
        for turn in here:1 there:2 here:3; do
            cd ${turn%:*}/project; echo ${turn#*:} > file; git add file; git commit -qm $turn; cd ../..
        done
        cd there/project; git fsck --no-progress; git status --short; git log --format=%s
    """)
    assert log.split() == ["here:3", "there:2", "here:1"]


if __name__ == "__main__":
    globals()[sys.argv[1]]()
