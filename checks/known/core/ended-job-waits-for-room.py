"""The stores are short of disk. `run` is repeated under the name of a job that is done, so nothing is to be saved.
It should repeat the old report. With CONTROL=1 the stores have room. It needs root, for a tmpfs in a namespace of its own."""

import os
import shutil
import subprocess
import sys
import tempfile

from rig import CONTROL, cli, job, must, run, until

if "INSIDE" not in os.environ:
    with tempfile.TemporaryDirectory() as disk:
        script = 'mount -t tmpfs -o size=700M none "$TMPDIR" || exit 2; exec "$@"'
        sys.exit(
            subprocess.run(
                ["unshare", "-m", "sh", "-c", script, "sh", sys.executable, __file__],
                env=os.environ | dict(INSIDE="1", TMPDIR=disk),
            ).returncode
        )


def test(folder):
    file = job(dict(id="a", sim={}))
    must("run", "-", "--name", "night", input=file)
    if not CONTROL:
        subprocess.run(
            f"fallocate -l {shutil.disk_usage(folder).free - (300 << 20)} {folder}/filler",
            shell=True,
            check=True,
        )
        until(lambda: cli("--timeout", 1, "mail", "send", "box", "x").returncode)
    try:
        done = cli("--timeout", 3, "run", "-", "--name", "night", input=file, timeout=20)
    except subprocess.TimeoutExpired as error:
        return False, f"it still waits after 20 s: {error.stderr.decode().strip()[-120:]}"
    return done.returncode == 0, f"it exited with {done.returncode}"


run(test, "--disk-reserve", "400M", "--workers", "1")
