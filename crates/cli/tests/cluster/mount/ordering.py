"""What follows a write is not seen before it: ordering.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import os
import subprocess
import sys
import time

from remote import Remote, Script, log_of, writer
from saving import paused_mount, shell
from scenarios import HERE, THERE, outcome
from sharing import append, outage, until

# Python's own maps keep a descriptor, whose `close` would save the file.
FILL_AFTER_CLOSE = """
import ctypes, os, sys
libc, size = ctypes.CDLL(None), 20 << 20
libc.mmap.restype = ctypes.c_void_p
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, size)
pages = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(size), 3, 1, file, ctypes.c_long(0)))
os.close(file)
ctypes.memset(pages, ord("n"), size)
libc.munmap(pages, ctypes.c_size_t(size))
os._exit(0)
"""


def rename_after_mapped_pages():
    (HERE / "matrix").write_text("old")
    program = Remote(HERE, "file = os.open('new', O_RDWR | O_CREAT); os.ftruncate(file, 9000)")
    program.do("pages = mmap.mmap(file, 0); pages[:] = b'n' * 9000; os.rename('new', 'matrix')")
    assert (THERE / "matrix").read_bytes() == b"n" * 9000


def marker_after_mapped_pages():
    for number in range(4):
        shell(f"{sys.executable} -c '{FILL_AFTER_CLOSE}' {number} && touch done{number}", HERE)
        with open(THERE / f"{number}", "rb") as matrix:
            assert matrix.read(4) == b"nnnn"


def status_line_after_output():
    size = 60 << 20
    opens = "patiently 'exec 3>> status 4> out'"
    script = Script(HERE, f"{opens}; {writer(4, f'bytes({size})')} && echo done >&3")
    with outage():
        script.finish()
    append(THERE / "status", b"other\n")
    until(lambda: outcome((HERE / "status").read_bytes) and b"done" in (THERE / "status").read_bytes())
    assert (THERE / "out").stat().st_size == size


def refused_output_keeps_the_input():
    shell("echo data > input; echo first > out", HERE)
    steps = f"{writer(1, b'mine')} 1<> out && rm input; echo $?; touch later; echo $?"
    script, bystander = Script(HERE, steps), Script(HERE, "pause; touch unrelated; echo $?")
    (THERE / "out").write_text("theirs")
    assert script.finish() == ["1", "0"]
    assert bystander.finish() == ["0"]
    assert sorted(os.listdir(THERE)) == ["input", "later", "out", "unrelated"]
    assert (THERE / "out").read_text() == "theirs"


def refused_after_an_outage():
    (THERE / "file").write_text("good")
    # So many bytes are sent ahead of their save, which therefore cannot be waiting in a store's socket.
    opens = "patiently 'exec 9>> lock'; patiently 'flock 9'; patiently 'exec > new'"
    script = Script(HERE, f"({opens}; pause; exec head -c 3M /dev/zero); pause; mv new file; echo $?")
    with contextlib.ExitStack() as afterwards:
        with outage():
            script.go_on(), script.await_pause()
            afterwards.enter_context(paused_mount())
        shell("flock lock true", THERE)
    until(lambda: "are lost" in log_of(HERE))
    assert script.finish() == ["1"]
    assert (THERE / "file").read_text() == "good"


def refused_before_the_last_step():
    shell("touch a b c; echo first > out", HERE)
    script = Script(HERE, f"{writer(1, b'mine')} 1<> out && exec rm a b c")
    (THERE / "out").write_text("theirs")
    script.finish()
    assert sorted(os.listdir(THERE)) == ["a", "b", "c", "out"]


def unheeded_failures():
    write = f"{writer(1, b'mine')} 1<> out"
    for steps in [
        f"exec 2>> log; set -x; {write} && rm input",
        f"{write} && {{ touch unheeded; : > log; rm input; }}",
        f"setsid -w {write} && rm input",
    ]:
        shell("echo data > input; echo first > out; echo > log", HERE)
        script = Script(HERE, steps)
        (THERE / "out").write_text("theirs")
        script.finish()
        assert (THERE / "input").read_text() == "data\n", steps


def refusal_ahead_of_its_close():
    for number, saving in enumerate(["Path('other').write_text('x')", "os.system('true')"]):
        (HERE / "first").write_text("old")
        program = Remote(HERE, "file = os.open('first', O_WRONLY | O_APPEND); os.write(file, b'mine')")
        (THERE / "first").unlink()
        program.do(f"{saving}; os.mkdir('unrelated{number}')")
        assert program.ask("os.close(file)") == "ESTALE"


def redirect_that_was_overtaken():
    for theirs, status in [("theirs\n", "1"), ("mine\n", "0")]:
        script = Script(HERE, "{ pause; echo mine; } > file; echo $?")
        (THERE / "file").write_text(theirs)
        assert script.finish() == [status]
        assert (THERE / "file").read_text() == theirs


def synchronous_writes():
    """The size is asked of the cluster, since a look through the writer's mount would save the file."""
    ways = [
        ("O_APPEND | os.O_SYNC", "os.write(file, data)"),
        ("O_APPEND | os.O_DSYNC", "os.writev(file, [data[:7], data[7:]])"),
        ("O_APPEND", "os.pwritev(file, [data], -1, os.RWF_DSYNC)"),
        ("O_APPEND", "os.pwritev(file, [data], -1, os.RWF_SYNC)"),
        ("os.O_SYNC", "os.write(file, data)"),
        ("0", "os.pwritev(file, [data], -1, os.RWF_APPEND | os.RWF_DSYNC)"),
    ]
    for number, (flags, write) in enumerate(ways):
        program = Remote(HERE, f"file = os.open('{number}', O_WRONLY | O_CREAT | {flags})")
        total = 0
        for size in [10, 300, 1 << 20, (3 << 20) + 5]:
            total += size
            program.do(f"data = mmap.mmap(-1, {size}); data = memoryview(data); {write}")
            assert (THERE / f"{number}").stat().st_size == total, (flags, write, size)


def long_synchronous_appends():
    size, count = 3 << 20, 5
    programs = [
        Remote(it, "file = os.open('log', O_WRONLY | O_CREAT | O_APPEND | os.O_SYNC)") for it in [HERE, THERE]
    ]
    programs[0].begin(f"for _ in range({count}): os.write(file, b'a' * {size})")
    programs[1].begin(f"for _ in range({count}): os.writev(file, [b'b' * {size // 2}] * 2)")
    assert [it.answer() for it in programs] == [None, None]
    log = (THERE / "log").read_bytes()
    appends = [log[start : start + size] for start in range(0, len(log), size)]
    assert sorted(appends) == [b"a" * size] * count + [b"b" * size] * count


def logger_that_is_stopped_after_a_rotation():
    (HERE / "log").write_text("old ")
    logger = Remote(HERE, "file = os.open('log', O_WRONLY | O_APPEND)")
    (THERE / "log").write_text("rotated ")
    # The lookup brings the mount's idea of the cluster's time up to date.
    (HERE / "other").touch()
    logger.do("os.write(file, b'kept')")
    logger.process.terminate()
    logger.process.wait()
    assert (THERE / "log").read_text() == "rotated kept"


def unplaced_appends():
    (HERE / "log").write_text("start\n")
    reader = Remote(HERE, "file = os.open('log', O_RDONLY); pipe = os.pipe()")
    logger = Remote(HERE, "file = os.open('log', O_WRONLY | O_APPEND)")
    theirs = Remote(THERE, "file = os.open('log', O_WRONLY | O_APPEND); os.write(file, b'a longer line\\n')")
    theirs.do("os.close(file)")
    logger.do("os.write(file, b'mine\\n')")
    # Neither a `stat` nor a `sendfile` from the end has the mount save the line.
    until(lambda: sorted((THERE / "log").read_text().splitlines()) == ["a longer line", "mine", "start"])
    whole = (THERE / "log").read_bytes()
    until(lambda: reader.ask("os.read(pipe[0], os.sendfile(pipe[1], file, 0, 100))") == whole)


def copies_of_a_growing_log():
    (HERE / "log").touch()
    appends = "for _ in range(100):\n  with open('log', 'ab', 0) as log: log.write(b'x' * 70_000)"
    copy = """
while not os.path.exists('done'):
    with open('log', 'rb') as log, open(os.memfd_create('copy'), 'wb') as target:
        while os.sendfile(target.fileno(), log.fileno(), None, 1 << 30): pass
"""
    writers, readers = ([Remote(root) for root in [HERE, HERE, THERE, THERE]] for _ in range(2))
    for programs, code in [(readers, copy), (writers, appends)]:
        for program in programs:
            program.begin(code)
    assert [it.answer() for it in writers] == [None] * 4
    (HERE / "done").touch()
    assert [it.answer() for it in readers] == [None] * 4


def refused_append():
    (HERE / "log").write_text("start\n")
    logger = Remote(HERE, "file = os.open('log', O_WRONLY | O_APPEND); reader = os.open('log', O_RDWR)")
    (THERE / "log").unlink()
    logger.do("os.write(file, b'refused\\n')")
    assert logger.ask("os.fsync(file)") == "ESTALE"
    assert logger.ask("os.pread(reader, 100, 0)") in ["ESTALE", "EIO", b"start\n"]


def first_look_at_a_directory():
    def fs(*words):
        subprocess.run([os.environ["TABLESTACK"], "fs", *words], input=b"x", check=True)

    for name in ["/samples/a", "/samples/b", "/report"]:
        fs("put", "-", name)
    fs("rm", "/samples/b")
    assert (HERE / "samples").stat().st_mtime_ns > (HERE / "report").stat().st_mtime_ns


def get_of_a_growing_log():
    size = (40 << 20) + 5
    (HERE / "log").write_bytes(b"a" * size)
    get = subprocess.Popen([os.environ["TABLESTACK"], "fs", "get", "/log", "-"], stdout=subprocess.PIPE)
    first = get.stdout.read(1)
    append(HERE / "log", b"more")
    # The stores keep the bytes that an append has replaced for a while.
    time.sleep(15)
    assert first + get.stdout.read() == b"a" * size and get.wait() == 0


if __name__ == "__main__":
    globals()[sys.argv[1]]()
