"""Tasks that write through a mount: tasks.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from remote import Remote
from saving import SCRATCH, paused_mount
from scenarios import HERE, THERE
from sharing import append, outage, until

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
    subprocess.run([os.environ["TABLESTACK"], "fs", "cp", "/part", "/copy"], check=True)
    subprocess.run(f"echo mine >> {HERE}/copy", shell=True, check=True)
    assert (THERE / "copy").read_text() == "made\nmine\n"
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


def lost_attempt():
    """The worker and its keeper stay frozen, so the program outlives its lease as on a machine that wakes."""
    program = f"""
import os, pathlib, time
log = os.open("{HERE}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(log, b"lost\\n")
pathlib.Path("{WRITTEN}").write_text(f"{{os.getppid()}} ")
while not os.path.exists("{GO}"):
    time.sleep(0.01)
outcomes = []
for step in [lambda: os.close(log), lambda: open("{HERE}/result", "w"), lambda: os.unlink("{HERE}/log")]:
    try:
        step()
        outcomes.append("done")
    except OSError:
        outcomes.append("failed")
pathlib.Path("{WRITTEN}.outcomes").write_text(" ".join(outcomes))
time.sleep(1000)
"""
    task = run(sys.executable, "-c", program, retries=0)
    until(lambda: WRITTEN.exists() and WRITTEN.read_text())
    keeper = int(WRITTEN.read_text())
    worker = int(Path(f"/proc/{keeper}/stat").read_text().rsplit(") ", 1)[1].split()[1])
    helpers = [
        int(it) for path in Path(f"/proc/{worker}/task").glob("*/children") for it in path.read_text().split()
    ]
    # A stopped keeper would be woken by its alarms. One that is traced is not.
    libc, seize, interrupt, detach = ctypes.CDLL(None), 0x4206, 0x4207, 17
    os.kill(worker, signal.SIGSTOP)
    try:
        for helper in helpers:
            assert (
                libc.ptrace(seize, helper, None, None) == 0
                and libc.ptrace(interrupt, helper, None, None) == 0
            )
        timers = list(Path(f"/proc/{keeper}/fdinfo").iterdir())
        until(lambda: any("it_value: (0, 0)" in it.read_text() for it in timers))
        # The rerun empties neither file.
        append(THERE / "log", b"rerun\n")
        (THERE / "result").write_text("rerun")
        GO.touch()
        outcomes = Path(f"{WRITTEN}.outcomes")
        until(lambda: outcomes.exists() and outcomes.read_text())
        assert outcomes.read_text() == "failed failed failed"
        assert [(THERE / name).read_text() for name in ["log", "result"]] == ["rerun\n", "rerun"]
    finally:
        for helper in helpers:
            libc.ptrace(detach, helper, None, None)
        os.kill(worker, signal.SIGCONT)
        task.kill()


def output_that_looks_empty():
    earlier = Remote(HERE, "file = os.open('out', O_WRONLY | O_CREAT | O_APPEND); os.write(file, b'earlier')")
    subprocess.run([os.environ["TABLESTACK"], "slurm-commands", GO.with_name("bin")], check=True)
    subprocess.run(
        [GO.with_name("bin") / "sbatch", "-W", "-o", "out", "--wrap", "echo later"], cwd=THERE, check=True
    )
    earlier.process.kill()
    earlier.process.wait()
    assert (THERE / "out").read_text() == "later\n"


def mount_has_gone():
    return ") Z " in Path(f"/proc/{MOUNT}/stat").read_text()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as signs:
        WRITTEN, GO = Path(signs, "written"), Path(signs, "go")
        globals()[sys.argv[1]]()
