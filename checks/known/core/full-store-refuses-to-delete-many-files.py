"""The stores are short of disk, and say "remove what is no longer needed". Python's `rm` of a pattern with 1,000 files is
refused with those same words. With CONTROL=1 the pattern has 100 files. It needs root, for a tmpfs in a namespace of its own."""

import os
import shutil
import subprocess
import sys
import tempfile
import time

import tablestack as ts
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
    writes = [
        dict(path=f"/night/sample{n}/lane1/align/sorted/reads.tmp", bytes=5000)
        for n in range(100 if CONTROL else 1000)
    ]
    must("run", "-", input=job(dict(id="a", sim=dict(writes=writes))))
    subprocess.run(
        f"fallocate -l {shutil.disk_usage(folder).free - (300 << 20)} {folder}/filler", shell=True, check=True
    )
    until(lambda: cli("--timeout", 1, "mail", "send", "box", "x").returncode), time.sleep(1)
    files = ts.Client(timeout=5).files
    try:
        files.rm("/night/*/lane1/align/sorted/reads.tmp")
    except (ts.Error, OSError) as error:
        return False, f"{len(files.find('/night'))} files stay: {error}"
    return True, "the files were deleted"


run(test, "--disk-reserve", "400M", "--workers", "1")
