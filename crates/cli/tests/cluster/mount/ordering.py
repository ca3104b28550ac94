"""What follows a write is not seen before it: ordering.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import os
import sys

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


if __name__ == "__main__":
    globals()[sys.argv[1]]()
