"""Tasks that write through a mount: tasks.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from saving import SCRATCH, paused_mount
from scenarios import HERE, THERE
from sharing import outage, until

MOUNT = int(os.environ["MOUNT_PID"])


def run(*command, retries=1):
    flags = ["--timeout=120", f"--retries={retries}"]
    return subprocess.Popen([os.environ["TABLESTACK"], "exec", *flags, "--", *command])


def wait_for_go():
    return f"exec 5> {WRITTEN}; until [ -e {GO} ]; do :; done"


def start_task(then=":", folder=HERE):
    """Its program has written `out` when this returns, and exits without a `close` once `GO` exists."""
    # Only builtins run, since a child's exit would save the file.
    task = run("sh", "-c", f"exec > {folder}/out; echo result; {wait_for_go()}; {then}")
    until(WRITTEN.exists)
    return task


def save_in_an_outage():
    task = start_task()
    with contextlib.ExitStack() as stack:
        with outage():
            GO.touch()
            until(lambda: os.listdir(SCRATCH))
            stack.enter_context(paused_mount())
        # The worker reports again, while the mount cannot save.
        subprocess.run([os.environ["TABLESTACK"], "exec", "--", "sleep", "2"], check=True)
        assert task.poll() is None
    assert task.wait() == 0
    assert (THERE / "out").read_text() == "result\n"


def refused_at_exit():
    task = start_task()
    (THERE / "out").unlink()
    GO.touch()
    assert task.wait() == 0
    assert (THERE / "out").read_text() == "result\n"


def temporary_output():
    write = {"argv": ["sh", "-c", "echo made > out"], "outputs": {"out": "/part"}}
    job = [
        {"id": "write", "exec": write, "temporary": ["/part"]},
        {"id": "read", "exec": {"argv": ["false"], "inputs": {"in": "/part"}}, "after": ["write"]},
    ]
    lines = "\n".join(map(json.dumps, job)).encode()
    assert subprocess.run([os.environ["TABLESTACK"], "run", "-"], input=lines, check=False).returncode == 1
    for redirection in [">>", ">", "1<>"]:
        shell = subprocess.run(
            f"echo mine {redirection} {HERE}/part", shell=True, capture_output=True, check=False
        )
        assert shell.returncode != 0 and b"not permitted" in shell.stderr, shell
    (HERE / "part").rename(HERE / "kept")
    subprocess.run(f"echo mine >> {HERE}/kept", shell=True, check=True)
    assert (THERE / "kept").read_text() == "made\nmine\n"


def refusal_ignored():
    task = start_task(then="exec >&-; true")
    (THERE / "out").unlink()
    GO.touch()
    assert task.wait() == 0
    assert (THERE / "out").read_text() == "result\n"


MAPS = """
import ctypes, os, sys
c, size = ctypes.CDLL(None), 16 << 20
c.mmap.restype = ctypes.c_void_p
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, size)
pages = c.mmap(None, ctypes.c_size_t(size), 3, 1, file, ctypes.c_long(0))
os.close(file)
ctypes.memset(pages, 65, size)
os._exit(0)
"""


def mapped():
    assert run(sys.executable, "-c", MAPS, HERE / "out").wait() == 0
    assert (THERE / "out").read_bytes().count(b"A") == 16 << 20


def mount_dies():
    (link := GO.with_name("mount")).symlink_to(HERE)
    task = start_task(folder=link)
    with paused_mount():
        assert run("true", retries=0).wait() == 0
    os.kill(MOUNT, signal.SIGKILL)
    until(mount_has_gone)
    link.unlink()
    link.symlink_to(THERE)
    GO.touch()
    assert task.wait() == 0
    assert (THERE / "out").read_text() == "result\n"
    assert run("true", retries=0).wait() == 0


def mount_ends():
    task = run("sh", "-c", f"echo result > {HERE}/out; {wait_for_go()}", retries=0)
    until(WRITTEN.exists)
    os.kill(MOUNT, signal.SIGTERM)
    # The mount's process may last as long as the keeper's namespace.
    until(lambda: not HERE.is_mount())
    GO.touch()
    assert task.wait() == 0
    assert (THERE / "out").read_text() == "result\n"


def mount_has_gone():
    return ") Z " in Path(f"/proc/{MOUNT}/stat").read_text()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as signs:
        WRITTEN, GO = Path(signs, "written"), Path(signs, "go")
        globals()[sys.argv[1]]()
