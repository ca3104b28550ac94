"""Tasks that write through a mount: tasks.py SCENARIO HERE THERE STORE_PID..."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from saving import SCRATCH, paused_mount
from scenarios import HERE, THERE
from sharing import outage, until


def start_task():
    """Its program has written `out` when this returns, and exits without a `close` once `GO` exists."""
    # Only builtins run, since a child's exit would save the file.
    script = f"exec > {HERE}/out; echo result; exec 5> {WRITTEN}; until [ -e {GO} ]; do :; done"
    task = subprocess.Popen(
        [os.environ["TABLESTACK"], "exec", "--timeout=120", "--retries=1", "--", "sh", "-c", script]
    )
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
    (THERE / "out").rename(THERE / "rotated")
    GO.touch()
    assert task.wait() == 0
    assert (THERE / "out").read_text() == "result\n"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as signs:
        WRITTEN, GO = Path(signs, "written"), Path(signs, "go")
        globals()[sys.argv[1]]()
