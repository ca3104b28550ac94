"""The store orders truncations and appends: logs.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import os
import select
import sys
import tempfile
import time
from functools import partial
from itertools import product
from pathlib import Path

from appending import STOP, keep_doing
from reading import follow
from remote import Remote, Script
from saving import paused_mount, shell
from scenarios import HERE, THERE
from sharing import APPEND, EMPTY, append, outage, until

RWF_APPEND = 0x10
DEADLINE = 4


def idle_redirect():
    (HERE / "log").write_text("yesterday\n")
    for empty in f"log = os.open('log', {EMPTY})", "log = os.open('log', O_RDWR); os.ftruncate(log, 0)":
        idle = Remote(HERE, empty)
        assert (THERE / "log").read_text() == ""
        append(THERE / "log", b"theirs\n")
        idle.do("os.close(log)")
        assert (HERE / "log").read_text() == (THERE / "log").read_text() == "theirs\n"


def open_redirect():
    """Whether or not the writer's mount has heard of the append, and whether or not this is the first save."""
    for start in b"", b"start\n":
        for looks in False, True:
            log = f"{len(start)}-{looks}"
            script = Remote(HERE, f"log = os.open('{log}', {EMPTY}); os.write(log, {start}); os.fsync(log)")
            append(THERE / log, b"theirs\n")
            if looks:
                assert (HERE / log).read_bytes() == start + b"theirs\n"
            assert script.ask("os.write(log, b'.'); os.close(log)") == "ESTALE"
            assert (THERE / log).read_bytes() == start + b"theirs\n"


def emptied_beside_a_redirect():
    for number, first in enumerate(["os.write(log, b'old')", "os.write(log, b'old'); os.fsync(log)"]):
        script = Remote(HERE, f"log = os.open('{number}', {EMPTY}); {first}")
        append(THERE / f"{number}", b"theirs")
        shell(f": > {number}", HERE)
        script.ask("os.write(log, b'.'); os.close(log)")
        assert b"old" not in (THERE / f"{number}").read_bytes()


def two_redirects():
    def race(*contents):
        writers = [Remote(root, f"out = os.open('out', {EMPTY})") for root in (HERE, THERE)]
        answers = [it.ask(f"os.write(out, {text}); os.close(out)") for it, text in zip(writers, contents)]
        return answers, (HERE / "out").read_bytes()

    assert race(b"done", b"done") == ([None, None], b"done")
    assert race(b"first", b"other") == ([None, "ESTALE"], b"first")


def two_redirects_with_progress():
    """A step names a machine, and a byte to write, `.` to close, or `!` to save another file, and so this one."""

    def play(name, steps):
        writers = [Remote(root, f"out = os.open('{name}', {EMPTY})") for root in (HERE, THERE)]
        calls = {"!": "Path(f'progress{os.getpid()}').write_text('half')", ".": "os.close(out)"}
        answers = [
            writers[int(who)].ask(calls.get(step, f"os.write(out, b'{step}')") + "; None")
            for who, step in steps.split()
        ]
        return [it for it in answers if it], (HERE / name).read_text()

    stories = {
        "0a 1a 0! 1b 0b 1. 0.": ([], "ab"),
        "0a 1a 1! 1b 0b 0. 1.": ([], "ab"),
        "0a 1a 0! 0b 1b 0. 1.": ([], "ab"),
        "0a 1a 1b 1. 0! 0b 0.": ([], "ab"),
        "0a 0! 1a 1b 1! 0b 0c 0! 1c 1d 0d 1. 0.": ([], "abcd"),
        "0a 0! 1x 1b 1. 0b 0.": (["ESTALE"], "ab"),
        "0a 0! 1a 1b 1. 0x 0.": (["ESTALE"], "ab"),
        "0a 0. 1a 1b 1.": (["ESTALE"], "a"),
    }
    for number, (steps, expected) in enumerate(stories.items()):
        assert (found := play(f"{number}", steps)) == expected, (steps, found)


def killed_before_its_truncation():
    (HERE / "out").write_text("old")
    attempt = Remote(HERE, "out = os.open('out', O_WRONLY)")
    with contextlib.ExitStack() as afterwards:
        with outage():
            attempt.begin("os.ftruncate(out, 0)")
            until(
                lambda: (
                    Path(f"/proc/{attempt.process.pid}/syscall").read_text().split()[1:3] == ["0x3", "0x0"]
                )
            )
            attempt.process.kill()
            afterwards.enter_context(paused_mount())
        # No rerun begins as soon as this. The stores' clocks must have passed the truncation's deadline.
        (THERE / "clock").touch()
        deadline = (THERE / "clock").stat().st_mtime + DEADLINE
        until(lambda: (THERE / "clock").touch() or (THERE / "clock").stat().st_mtime > deadline, pause=0.1)
        (THERE / "out").write_text("whole")
    attempt.process.wait()
    assert (HERE / "out").read_text() == "whole"


def unsaved_append():
    """Each way of reading gives a start of the final log, and has all that this machine has appended before."""
    ways = {
        "os.open(name, O_RDONLY)": "os.pread(file, 99, 0)",
        "os.open(name, O_RDWR | O_APPEND)": "os.pread(file, 99, 0)",
        "os.open(name, O_RDWR)": "os.pread(file, 99, 0)",
        "os.open(name, O_RDONLY | os.O_NOATIME)": "pipe = os.pipe(); os.sendfile(pipe[1], file, 0, 99); os.read(pipe[0], 99)",
    }
    for number, (opening, reading) in enumerate(ways.items()):
        logger = Remote(HERE, f"log = os.open('{number}', {APPEND})")
        reader = Remote(HERE, f"name = '{number}'; file = {opening}")
        logger.do("os.write(log, b'ours ')")
        assert reader.ask(reading) == b"ours "
        logger.do("os.write(log, b'next ')")
        append(THERE / f"{number}", b"theirs ")
        final = b"ours theirs next "
        deadline = time.monotonic() + 120
        while (seen := reader.ask(reading)) != final:
            # Only this call goes by the size that Linux remembers.
            assert "sendfile" in reading and final.startswith(seen) and time.monotonic() < deadline, seen
        logger.do("os.close(log)")
        assert (THERE / f"{number}").read_bytes() == final


def busy_logs():
    """Readers on both machines follow appenders on both, some of which keep the log open."""
    append(HERE / "log", b"start\n")
    appenders = [
        Remote(root, f"log = os.open('log', {APPEND}); who = os.getpid()") for root in [HERE, THERE] * 2
    ]
    readers = [Remote(root, "log = open('log', 'rb', 0); seen = b''") for root in [HERE, THERE] * 2]
    line = "os.write(log, b'%d-%d %s\\n' % (who, n, b'x' * (n % 7 * 100)))"
    for appender, then in zip(appenders, ["time.sleep(0.002)"] * 2 + ["os.fsync(log)"] * 2):
        keep_doing(appender, f"{line}; {then}")
    for reader in readers:
        keep_doing(reader, "seen += log.read(); time.sleep(0.001)")
    until(lambda: (THERE / "log").stat().st_size > 300_000, pause=0.1)
    STOP.touch()
    counts = [it.answer() for it in appenders + readers]
    assert not any(isinstance(it, str) for it in counts), counts
    for appender in appenders:
        appender.do("os.close(log)")
    final = (THERE / "log").read_bytes()
    for appender, count in zip(appenders, counts):
        own = [it.split()[0] for it in final.splitlines() if it.startswith(b"%d-" % appender.process.pid)]
        assert own == [b"%d-%d" % (appender.process.pid, n) for n in range(count)]
    for reader in readers:
        until(lambda reader=reader: reader.ask("seen += log.read(); len(seen)") >= len(final))
        assert reader.ask("seen") == final


def readers_of_pages():
    """Descriptors that may write read through Linux's pages, whose last has zeros after the end."""
    append(HERE / "log", b"start\n")
    appender = Remote(THERE, f"log = os.open('log', {APPEND})")
    readers = [Remote(HERE, "log = os.open('log', O_RDWR); seen = b''") for _ in range(4)]
    for reader in readers:
        keep_doing(reader, "seen += os.read(log, 1 << 16)")
    for number in range(200):
        appender.do(f"os.write(log, b'line {number}\\n'); os.fsync(log)")
        # The lookup shows the line to the readers.
        (HERE / "log").stat()
    STOP.touch()
    for reader in readers:
        assert isinstance(reader.answer(), int)
        assert reader.ask("seen + os.read(log, 1 << 16)") == (THERE / "log").read_bytes()


def appends_beside_a_lock():
    """A log never shrinks. The lock's holder may change what its lock has shown it, and no more."""
    append(HERE / "log", b"start ")
    editor = Remote(HERE, "log = os.open('log', O_RDWR); lockf(log, LOCK_EX)")
    logger = Remote(HERE, f"log = os.open('log', {APPEND}); os.write(log, b'ours ')")
    append(THERE / "log", b"theirs ")
    logger.do("os.fsync(log)")
    assert editor.ask("os.pread(log, 99, 0)") == b"start theirs ours "
    assert editor.ask("os.pwrite(log, b'wiped', 6)") == "ESTALE"
    assert editor.ask("os.ftruncate(log, 6)") == "ESTALE"
    editor.do("os.pwrite(log, b'START ', 0); lockf(log, LOCK_UN)")
    editor.do("lockf(log, LOCK_EX); os.pwrite(log, b'end', 18); os.close(log)")
    assert (THERE / "log").read_bytes() == b"START theirs ours end"


def read_during_a_truncation():
    """The read of Linux's pages waits behind the truncation, and may be answered before it."""

    def waits(remote, argument):
        state = Path(f"/proc/{remote.process.pid}/syscall").read_text().split()
        return state[1:2] == ["0x3"] and hex(argument) in state[2:4]

    editor, reader = Remote(HERE), Remote(HERE)
    for number in range(12):
        (THERE / f"{number}").write_bytes(b"x" * 5000)
        for remote in editor, reader:
            remote.do(f"log = os.open('{number}', O_RDWR)")
        with outage():
            editor.begin("os.ftruncate(log, 0)")
            until(partial(waits, editor, 0))
            reader.begin("os.pread(log, 5000, 0)")
            until(lambda: waits(reader, 5000) or select.select([reader.process.stdout], [], [], 0)[0])
        assert editor.answer() is None
        assert reader.answer() in ("ESTALE", b"", b"x" * 5000)
        for remote in editor, reader:
            remote.do("os.close(log)")


def sent(file):
    """Code that gives what one `sendfile` sends."""
    return f"out = os.memfd_create('out'); os.pread(out, os.sendfile(out, {file}, 0, 1 << 20), 0)"


def await_argument(remote, place, value):
    """Returns once the program waits in a system call with this argument."""
    until(lambda: Path(f"/proc/{remote.process.pid}/syscall").read_text().split()[place:][:1] == [hex(value)])


def unfollowed_version():
    """The cluster frees the reader's version, and a neighbour's lock keeps their entry from taking the next."""
    sizes = [300_000, (3 << 20) + 5]
    for size in sizes:
        (THERE / f"{size}").write_bytes(b"x" * size)
    editors = [Remote(HERE, f"log = os.open('{size}', O_RDWR); flock(log, LOCK_EX)") for size in sizes]
    readers = [Remote(HERE, f"log = os.open('{size}', O_RDONLY)") for size in sizes]
    # A file that is replaced afterwards tells when the freeing has come so far. Each try takes a block that is not cached.
    (THERE / "witness").write_bytes(bytes(64 << 20))
    witness, blocks = Remote(HERE, "file = os.open('witness', O_RDONLY)"), iter(range(63, -1, -1))
    for size in sizes:
        append(THERE / f"{size}", b"theirs\n")
    (THERE / "witness").unlink()
    until(lambda: witness.ask(f"os.pread(file, 1, {next(blocks) << 20})") == "ESTALE", pause=1)
    for size, reader, editor in zip(sizes, readers, editors):
        assert reader.ask(f"os.read(log, {size}).count(b'x')") == size
        editor.do("os.close(log)")


def sendfile_after_open():
    """A neighbour's `stat` during the lookup makes Linux ignore the size in the lookup's answer."""
    for number, opening in enumerate([APPEND, os.O_RDONLY]):
        log = f"{number}"
        append(THERE / log, b"start ")
        neighbour, reader = Remote(HERE, f"log = os.open('{log}', {opening})"), Remote(HERE)
        append(THERE / log, b"theirs")
        with outage():
            reader.begin(f"log = os.open('{log}', O_RDONLY | os.O_NOATIME); {sent('log')}")
            await_argument(reader, 3, os.O_NOATIME | os.O_CLOEXEC)
            neighbour.begin("os.fstat(log).st_size")
            # It waits for the stores if the mount has just seen the append by itself.
            select.select([neighbour.process.stdout], [], [], 1)
        assert reader.answer() == b"start theirs"


def shrunk_by_a_save():
    """The read saves an append, and so learns of the truncation. A `stat` meanwhile makes Linux ignore the short answer."""
    for number, (has_editor, has_lock) in enumerate(product([False, True], repeat=2)):
        log, old = f"{number}", b"x" * 5000
        (THERE / log).write_bytes(old)
        logger = Remote(HERE, f"log = os.open('{log}', {APPEND})")
        reader = Remote(HERE, f"flock(os.open('{log}.lock', O_CREAT), LOCK_EX)" if has_lock else "pass")
        reader.do(f"log = os.open('{log}', O_RDONLY)")
        if has_editor:
            logger.do(f"editor = os.open('{log}', O_RDWR); Path('{log}').read_bytes()")
        logger.do("os.write(log, b'ours'); os.fstat(log)")
        (THERE / log).write_bytes(b"new ")
        with outage():
            reader.begin(sent("log"))
            await_argument(reader, 4, 1 << 20)
            logger.do("os.fstat(log)")
        seen = reader.answer()
        assert seen in ("ESTALE", "EIO", b"new ours") or seen and old.startswith(seen), seen[-20:]
        logger.do("os.close(log)")
        assert reader.ask(f"log = os.open('{log}', O_RDONLY); {sent('log')}") == b"new ours"


READ_PAGES = """
def read_pages(name, flags, locks):
    with contextlib.suppress(OSError), open(name, flags, 0) as log:
        for turn in range(40):
            if locks and turn % 10 == 0:
                flock(log, LOCK_UN), flock(log, LOCK_SH)
            os.lseek(out, 0, 0)
            if flags == "r+b":
                seen = os.pread(log.fileno(), 1 << 17, 0)
            else:
                seen = os.pread(out, os.sendfile(out, log.fileno(), 0, 1 << 20), 0)
            zeros.append(seen.count(0))
            time.sleep(0.005)

import contextlib
out, zeros = os.memfd_create("out"), []
"""


def emptied_logs():
    """Readers of pages, with and without locks, beside a machine that takes none. Two of the logs have an appender here."""
    writers, appenders, readers = [], [], []
    for log in "abcd":
        append(HERE / log, b"x" * 5000)
        writers.append(Remote(THERE, f"name = '{log}'"))
        for flags, locks in ("rb", True), ("rb", log < "c"), ("r+b", log < "c"):
            readers.append(Remote(HERE, READ_PAGES))
            keep_doing(readers[-1], f"read_pages('{log}', '{flags}', {locks})")
        if log < "c":
            appenders.append(Remote(HERE, f"log = os.open('{log}', {APPEND})"))
            keep_doing(appenders[-1], "os.write(log, b'x'); time.sleep(0.01)")
    refill = f"os.truncate(name, 0); log = os.open(name, {APPEND}); os.write(log, b'y' * size); os.close(log)"
    for writer in writers:
        writer.begin(f"for size in [60_000, 5000] * 75: {refill}; time.sleep(0.04)")
    answers = [it.answer() for it in writers]
    STOP.touch()
    assert answers == [None] * 4
    assert all(isinstance(it.answer(), int) for it in appenders + readers)
    assert [it.ask("len(zeros) > 0, sum(zeros)") for it in readers] == [(True, 0)] * 12


def shorter_under_a_lock():
    """The holder goes on with the descriptor or map that it has, though a neighbour's append was placed in the shorter file."""
    lock, directory = "flock(os.open('lock', O_CREAT), LOCK_EX)", "flock(os.open('.', O_RDONLY), LOCK_EX)"
    ways = [
        ("pass", lock, "os.pread(log, 9999, 0)"),
        ("pass", lock, sent("log")),
        ("pass", lock, "mmap.mmap(log, 0)[:]"),
        ("pass", directory, "os.pread(log, os.lseek(log, 0, os.SEEK_END), 0)"),
    ]
    if os.geteuid() == 0:
        ways.append(("page = mmap.mmap(log, 0); os.closerange(log, log + 2)", lock, "page[:8]"))
    for number, (first, locking, reading) in enumerate(ways):
        (THERE / f"{number}").write_bytes(b"x" * 5000)
        holder = Remote(HERE, f"log = os.open('{number}', O_RDWR); os.read(log, 9999); {first}")
        logger = Remote(HERE, f"log = os.open('{number}', {APPEND}); os.write(log, b'ours')")
        (THERE / f"{number}").write_bytes(b"new ")
        assert holder.ask(f"{locking}; {reading}") == b"new ours", reading
        logger.do("os.close(log)")
        holder.process.communicate()


def mapped_last_page():
    for number, opening in enumerate(["a+b", "r+b"]):
        (HERE / f"{number}").write_bytes(b"0 header\n")
        program = Remote(HERE, f"file = open('{number}', '{opening}', 0); page = mmap.mmap(file.fileno(), 0)")
        program.do("page[0:1] = b'1'")
        append(THERE / f"{number}", b"theirs\n")
        until(lambda program=program: program.ask("os.fstat(file.fileno()).st_size") == 16)
        program.do("page.flush(); page.close(); file.close()")
        assert (THERE / f"{number}").read_bytes() == b"1 header\ntheirs\n"


def late_ways_to_append():
    ways = {
        "flag": f"os.pwritev(log, [line], 0, {RWF_APPEND})",
        "fcntl": "fcntl.fcntl(log, fcntl.F_SETFL, O_APPEND); os.write(log, line)",
    }
    for name, write in ways.items():
        writers = [Remote(root, f"import fcntl; log = os.open('{name}', {EMPTY})") for root in (HERE, THERE)]
        for number in range(3):
            for who, writer in enumerate(writers):
                writer.do(f"line = b'{number}{who} '; {write}")
            for writer in writers:
                writer.do("os.fsync(log)")
        assert (THERE / name).read_bytes() == (HERE / name).read_bytes() == b"00 01 10 11 20 21 "
    cached_appends_beside_a_follower()


def cached_appends_beside_a_follower():
    """Linux keeps a page locked during such an append, while the mount wants to drop it for another machine's."""
    append(HERE / "log", b"start\n")
    opening = "import fcntl; log = os.open('log', O_RDWR); fcntl.fcntl(log, fcntl.F_SETFL, O_APPEND)"
    writers = [Remote(root, opening) for root in (HERE, THERE)]
    for writer in writers:
        writer.begin("for n in range(100): os.write(log, b'line\\n'); os.fsync(log)")
    assert [it.answer() for it in writers] == [None, None]
    assert (THERE / "log").read_bytes() == b"start\n" + b"line\n" * 200


def larger_than_the_cache():
    old = os.urandom(6 << 20)
    (THERE / "log").write_bytes(old)
    with open(HERE / "log", "rb", 0) as log:
        seen = bytearray(log.read(100))
        append(THERE / "log", b"theirs\n")
        logger = Remote(HERE, f"log = os.open('log', {APPEND}); os.write(log, b'ours\\n')")
        append(THERE / "log", b"more\n")
        follow(log, seen, old + b"theirs\nmore\nours\n")
        logger.do("os.write(log, b'last\\n')")
        follow(log, seen, old + b"theirs\nmore\nours\nlast\n")


def beside_an_idle_editor():
    script = Script(HERE, "exec > log; env echo start; pause")
    with open(HERE / "log", "rb", 0) as log:
        append(THERE / "log", b"theirs\n")
        follow(log, bytearray(), b"start\ntheirs\n")
    script.finish()


def copies():
    def by_splice(source, target):
        os.write(target, os.read(pipe[0], size) if (size := os.splice(source, pipe[1], 1 << 16)) else b"")

    def has_copied_all(copy, source, target):
        copy(source, target)
        return os.fstat(target).st_size == 10_000

    pipe = os.pipe()
    ways = [
        lambda source, target: os.sendfile(target, source, None, 1 << 16),
        lambda source, target: os.copy_file_range(source, target, 1 << 16),
        by_splice,
    ]
    for number, copy in enumerate(ways):
        (THERE / f"{number}").write_bytes(b"1" * 5000)
        source, target = os.open(HERE / f"{number}", os.O_RDONLY), os.open(HERE / f"{number}.copy", EMPTY)
        copy(source, target)
        append(THERE / f"{number}", b"2" * 5000)
        until(partial(has_copied_all, copy, source, target))
        os.close(target)
        assert (THERE / f"{number}.copy").read_bytes() == b"1" * 5000 + b"2" * 5000


def stalled_write(log, pieces):
    """The last piece is in a map of the other mount. So the write stands still in the middle while that is paused."""
    (HERE / "tail").write_bytes(b"t" * 5000)
    logger = Remote(HERE, f"tail = mmap.mmap(os.open('{THERE}/tail', O_RDONLY), 0, prot=mmap.PROT_READ)")
    logger.do(f"log = os.open('{log}', {APPEND}); pieces = [*{pieces}, tail]")
    return logger


def whole_appends():
    for number, (count, size) in enumerate([(1, 2 << 20), (600, 3)]):
        log = HERE / f"{number}"
        logger = stalled_write(log, f"[b'h' * {size}] * {count}")
        neighbour = Remote(HERE, f"log = os.open('{log}', {APPEND}); os.write(log, b'n')")
        with paused_mount("OTHER_MOUNT_PID"):
            logger.begin("os.writev(log, pieces)")
            until(lambda log=log: log.stat().st_size > 1)
            neighbour.do("os.close(log)")
            assert log.read_bytes() == b"n"
            shell(f"printf n- | $TABLESTACK fs put --force - /{number}")
        assert logger.answer() == count * size + 5000
        logger.do("os.close(log)")
        assert (THERE / log.name).read_bytes() == b"n-" + b"h" * count * size + b"t" * 5000


ASYNCHRONOUS = """
import platform, struct
libc, context = ctypes.CDLL(None), ctypes.c_ulong()
setup, submit, events = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
assert libc.syscall(setup, 1, ctypes.byref(context)) == 0

def write_asynchronously(content):
    pwrite, address = 1, ctypes.cast(content, ctypes.c_void_p).value
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, pwrite, 0, log, address, len(content), 0, 0, 0, 0))
    assert libc.syscall(submit, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1
    event = ctypes.create_string_buffer(32)
    assert libc.syscall(events, context, 1, 1, event, None) == 1
    assert struct.unpack("QQqq", event.raw)[2] == len(content)
"""


def emptied_during_asynchronous_writes():
    logger, size = Remote(HERE, ASYNCHRONOUS), 5_000_000
    for number in range(6):
        log = HERE / f"{number}"
        logger.do(f"log = os.open('{log}', {APPEND})")
        logger.begin(f"for _ in range(3): write_asynchronously(bytes({size}))")
        until(lambda log=log: log.stat().st_size > 0, pause=0)
        log.write_bytes(b"")
        assert logger.answer() is None
        logger.do("os.close(log)")
        assert (THERE / log.name).stat().st_size % size == 0


def late_close():
    shell("echo old > source; printf 'copy: source\\n\\tcp source copy\\n' > Makefile", HERE)
    editor = Remote(HERE, "file = os.open('source', O_WRONLY); os.write(file, b'new')")
    shell("make", THERE)
    editor.do("os.close(file)")
    assert shell("make -s; cat copy", THERE) == "new\n"


def moved_by_a_task():
    def run(name, task):
        shell(f"""echo '{{"id": "a", "sim": {{{task}}}}}' | $TABLESTACK run - --name {name}""")

    run("write", '"writes": [{"path": "/staged", "bytes": 5}]')
    (HERE / "clock").touch()
    before = (HERE / "staged").stat()
    run("move", '"renames": [{"from": "/staged", "to": "/file"}]')
    after = (THERE / "file").stat()
    assert before.st_ctime_ns < (HERE / "clock").stat().st_ctime_ns < after.st_ctime_ns
    assert after.st_mtime_ns == before.st_mtime_ns


def privileges():
    changes = {
        "O_WRONLY": "os.write(file, b'new')",
        "O_WRONLY | O_APPEND": "os.write(file, b'new')",
        "O_RDWR": "os.ftruncate(file, 0)",
    }
    for flags, change in changes.items():
        for first, later, expected in (0o4777, 0o600, 0o600), (0o4777, 0o6770, 0o770), (0o777, 0o4777, 0o777):
            if first == 0o777 and "truncate" in change:
                continue
            (THERE / "tool").write_text("old")
            (THERE / "tool").chmod(first)
            user = Remote(HERE, "if os.geteuid() == 0: os.setgroups([]); os.setgid(65534); os.setuid(65534)")
            user.do(f"file = os.open('tool', {flags})")
            (THERE / "tool").chmod(later)
            user.do(f"{change}; os.close(file)")
            assert (THERE / "tool").stat().st_mode & 0o7777 == expected, (flags, oct(first), oct(later))


def renamed_during_a_listing():
    """No listing is a snapshot, on a local disk either. Each has the names that stay, once."""
    with tempfile.TemporaryDirectory() as local:
        for root in Path(local), HERE:
            staying, moving = ([f"{kind}{n:03}".ljust(250, "x") for n in range(200)] for kind in "sm")
            for name in staying + moving:
                os.mknod(root / name)
            listing = os.scandir(root)
            seen = [next(listing).name]
            for name in moving:
                (root / name).rename(root / f"a{name}")
            seen += [it.name for it in listing]
            assert sorted(it for it in seen if it[0] == "s") == staying
            if root != HERE:
                assert sorted(it.lstrip("a") for it in seen if it[0] != "s") != moving


if __name__ == "__main__":
    globals()[sys.argv[1]]()
