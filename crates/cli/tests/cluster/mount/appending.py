"""An append appends, and is never torn, dropped or starved: appending.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import errno
import os
import sys
import time

from remote import Remote, Script, log_of
from saving import paused_mount, shell
from scenarios import HERE, THERE, fails, outcome
from sharing import APPEND, STALL, append, outage, patiently, until

STOP = HERE.parent / "stop"


def keep_doing(remote, step):
    """Its answer, which comes once `STOP` is there, is the number of steps."""
    remote.begin(f"n = 0\nwhile not os.path.exists('{STOP}'):\n    {step}; n += 1\nn")


def emptied_log():
    logger = Remote(HERE)
    for number in range(10):
        log = HERE / f"{number}"
        logger.do(f"log = os.open('{log}', {APPEND})")
        keep_doing(logger, "os.write(log, b'%07d\\n' % n)")
        until(lambda log=log: log.stat().st_size > 2000)
        log.write_bytes(b"")
        until(lambda log=log: log.stat().st_size > 0)
        STOP.touch()
        count = logger.answer()
        logger.do("os.close(log)")
        STOP.unlink()
        saved = (THERE / log.name).read_bytes()
        assert saved == b"".join(b"%07d\n" % n for n in range(count - len(saved) // 8, count))


def stale_offset():
    """A descriptor of `O_PATH` is a lookup whose open has yet to come."""
    for lock in "pass", "flock(log, LOCK_EX)":
        (HERE / "log").write_bytes(b"start\n")
        slow = Remote(HERE, "found = os.open('log', os.O_PATH)")
        neighbour = Remote(HERE, f"log = os.open('log', {APPEND})")
        append(THERE / "log", b"theirs\n")
        neighbour.do(f"{lock}; os.write(log, b'neighbour\\n'); os.close(log)")
        shell("flock log true", THERE)
        slow.do(
            "log = os.open(f'/dev/fd/{found}', O_WRONLY | O_APPEND); os.write(log, b'slow\\n'); os.close(log)"
        )
        assert (THERE / "log").read_text().split() == ["start", "theirs", "neighbour", "slow"]


def failed_truncation():
    (THERE / "log").write_bytes(b"old\n")
    log = patiently(os.open, HERE / "log", APPEND)
    with outage():
        # This path needs no lookup. The size is one that cannot be saved without the old bytes.
        fails(errno.EIO, os.truncate, f"/dev/fd/{log}", 2)
    os.write(log, b"new\n")
    patiently(os.fsync, log)
    assert (THERE / "log").read_bytes() == b"old\nnew\n"


def unanswered_emptying():
    (THERE / "log").write_bytes(b"old\n")
    log = patiently(os.open, HERE / "log", APPEND)
    with outage():
        fails(errno.EIO, os.ftruncate, log, 0)
    # The stores now read the request, which has waited in their sockets.
    patiently(append, THERE / "log", b"new\n")
    assert patiently((THERE / "log").read_bytes) == b"old\nnew\n"


def two_appenders_in_an_outage():
    def appender(name):
        return Script(HERE.parent, f"patiently 'exec >> here/log'; pause; exec echo {name}")

    patiently(append, HERE / "log", b"start\n")
    first = appender("first")
    append(THERE / "log", b"theirs\n")
    second = appender("second")
    # The spared store serves the old bytes, so both saves get as far as being in doubt.
    with outage(spared=1):
        first.go_on(), second.go_on()
        first.process.wait(), second.process.wait()
    until(lambda: not os.listdir(HERE.parent / "scratch") or "are lost" in log_of(HERE))
    assert sorted((THERE / "log").read_text().split()) == ["first", "second", "start", "theirs"]


def offsets_under_a_lock():
    programs = [Remote(root, "pack = open('pack', 'ab', 0)") for root in (HERE, THERE)]
    step = "flock(pack, LOCK_EX); pack.write(bytes(10)); end = pack.tell(); flock(pack, LOCK_UN); end"
    assert [it.ask(step) for it in programs * 3] == [10, 20, 30, 40, 50, 60]
    programs[1].do("flock(pack, LOCK_EX); pack.truncate(5); flock(pack, LOCK_UN)")
    assert programs[0].ask(step) == 15


def pages_under_a_lock():
    (HERE / "pages").write_bytes(b"0000" * 1024)
    programs = [Remote(root, "file = os.open('pages', O_RDWR | O_APPEND)") for root in (HERE, THERE)]
    for page in range(1, 100):
        step = f"os.write(file, b'{page:04}' * 1024); found = os.pread(file, 4, {(page - 1) * 4096})"
        found = programs[page % 2].ask(f"flock(file, LOCK_EX); {step}; flock(file, LOCK_UN); found")
        assert found == b"%04d" % (page - 1), (page, found)


def long_appends_beside_a_lock():
    writer, reader, rival, size = Remote(HERE), Remote(HERE), Remote(THERE), 3_000_000
    for number in range(6):
        writer.do(f"log = open('{number}', 'ab', 0)")
        reader.do(f"log = open('{number}')")
        keep_doing(
            rival, f"log = open('{number}', 'ab', 0); log.write(b'b\\n'); log.close(); time.sleep(0.05)"
        )
        keep_doing(reader, "flock(log, LOCK_SH); flock(log, LOCK_UN)")
        writer.do(f"for _ in range(4): log.write(b'a' * {size} + b'\\n')")
        STOP.touch()
        assert reader.answer() >= 0
        short = rival.answer()
        writer.do("log.close()")
        STOP.unlink()
        assert sorted(map(len, (THERE / f"{number}").read_bytes().split())) == [1] * short + [size] * 4


def large_append():
    rival, part = Remote(THERE), b"a" * (20 << 20) + b"\n"
    append(HERE / "log", b"start\n")
    keep_doing(rival, "log = open('log', 'ab', 0); log.write(b'%d\\n' % n); log.close()")
    until(lambda: (THERE / "log").stat().st_size > 10)
    large, done = Remote(HERE), HERE.parent / "done"
    large.begin(
        f"with open('log', 'ab') as log: log.write(b'a' * {len(part) - 1} + b'\\n')\nPath('{done}').touch()"
    )
    try:
        until(done.exists)
    finally:
        STOP.touch()
    count, saved = rival.answer(), (THERE / "log").read_bytes()
    assert saved.replace(part, b"", 1).split() == [b"start", *(b"%d" % n for n in range(count))]
    assert part in saved


def exec_after_an_append():
    """Most kernels close files under a lock that `/proc/PID/io` needs too."""
    shell(
        f"""{sys.executable} -c 'import os; log = open("log", "a"); print(1, file=log, flush=True); os.execv("/bin/true", ["true"])'""",
        HERE,
    )
    assert (THERE / "log").read_text() == "1\n"


def rotated_log():
    logger = Script(HERE, "exec >> log; env echo 1; pause; env echo 2")
    shell("mv log log.1; echo 3 >> log", THERE)
    logger.finish()
    for root in HERE, THERE:
        assert [(root / name).read_text() for name in ("log.1", "log")] == ["1\n2\n", "3\n"]


def late_append_after_an_edit():
    (THERE / "log").write_bytes(b"old")
    # So many bytes are sent ahead of their save, which therefore cannot be in doubt.
    logger = Script(HERE, "patiently 'exec >> log'; pause; exec head -c 3M /dev/zero")
    with contextlib.ExitStack() as afterwards:
        with outage():
            logger.finish()
            afterwards.enter_context(paused_mount())
        time.sleep(STALL + 0.5)
        shell("printf new 1<> log", THERE)
    until(lambda: "are lost" in log_of(HERE) or "has now been saved" in log_of(HERE))
    assert (THERE / "log").read_bytes() == b"new" + bytes(3 << 20)


def emptied_during_a_write():
    logger, size = Remote(HERE), 3_000_000
    for number in range(6):
        log = HERE / f"{number}"
        logger.do(f"log = os.open('{log}', {APPEND})")
        logger.begin(f"for _ in range(3): os.write(log, bytes({size}))")
        until(lambda log=log: log.stat().st_size > 0, pause=0)
        emptier = os.open(log, os.O_WRONLY | os.O_TRUNC)
        assert logger.answer() is None
        os.close(emptier)
        logger.do("os.close(log)")
        assert (THERE / log.name).stat().st_size % size == 0


def emptied_during_a_stalled_write():
    """The write's second part is in a map of the other mount, which is paused for longer than any wait of this one."""
    logger, emptier, log = Remote(HERE), Remote(HERE), HERE / "log"
    (HERE / "tail").write_bytes(b"t" * 5000)
    logger.do(f"tail = mmap.mmap(os.open('{THERE}/tail', O_RDONLY), 0, prot=mmap.PROT_READ)")
    logger.do(f"log = os.open('{log}', {APPEND})")
    with paused_mount("OTHER_MOUNT_PID"):
        logger.begin("os.writev(log, [b'h' * (2 << 20), tail])")
        until(lambda: log.stat().st_size > 0)
        emptier.begin(f"os.close(os.open('{log}', O_WRONLY | O_TRUNC))")
        time.sleep(2 * STALL)
    assert logger.answer() == (2 << 20) + 5000
    assert emptier.answer() is None
    logger.do("os.close(log)")
    assert (THERE / "log").read_bytes() == b""


def moved_log():
    for top, opening in ("appended", ">>"), ("rewritten", ">"):
        shell(f"mkdir -p {top}/run/old {top}-archive/2027/01", THERE)
        logger = Script(
            HERE, f"exec {opening} {top}/run/log; for n in 1 2 3 4; do pause; env echo $n; done; pause"
        )
        places = [
            f"{top}/run/log",
            f"{top}/run/old/log",
            f"{top}/log.1",
            f"{top}-archive/2027/01/log",
            f"{top}.log",
        ]
        for source, target in zip(places, places[1:]):
            shell(f"mv {source} {target}; echo other > {source}", THERE)
            if target == places[-1]:
                shell(f"rm -r {top}-archive", THERE)
            logger.go_on()
            logger.await_pause()
        logger.finish()
        for root in HERE, THERE:
            assert (root / places[-1]).read_text() == "1\n2\n3\n4\n"
            assert [(root / it).read_text() for it in places[:3]] == ["other\n"] * 3


def moved_before_a_lock():
    shell("mkdir new done; printf 1 > new/count", THERE)
    counter = Remote(HERE, "file = os.open('new/count', O_RDWR); os.read(file, 1)")
    shell("mv new/count done; printf 2 1<> done/count", THERE)
    counter.do(
        "flock(file, LOCK_EX); os.pwrite(file, b'%d' % (int(os.pread(file, 1, 0)) + 1), 0); os.close(file)"
    )
    assert (THERE / "done/count").read_text() == "3"


def append_in_doubt_under_an_edit():
    patiently(append, HERE / "log", b"old\n")
    logger = Script(HERE.parent, "patiently 'exec >> here/log'; pause; exec echo line")
    with contextlib.ExitStack() as afterwards:
        with outage(spared=1):
            logger.finish()
            afterwards.enter_context(paused_mount())
        until(lambda: outcome(edit, THERE / "log") is None)
    until(lambda: "are lost" in log_of(HERE) or not os.listdir(HERE.parent / "scratch"))
    count, log = (THERE / "log").read_text().count("line"), log_of(HERE)
    assert count in ([0, 1] if "so check the file" in log else [0] if "are lost" in log else [1])
    assert "are lost" not in log or "so check the file" in log


def edit(path):
    with open(path, "r+b") as file:
        file.write(b"new")


if __name__ == "__main__":
    globals()[sys.argv[1]]()
