"""The stores are short of disk. `shutdown(cancel_futures=True)` is to drop the calls that have not begun, which saves nothing.
With CONTROL=1 the stores have room. It needs root, for a tmpfs in a namespace of its own."""

import os
import shutil
import subprocess
import sys
import tempfile
import time

import tablestack as ts
from rig import CONTROL, cli, rows, run, until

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
    executor = ts.Client(timeout=4).executor("many")
    [executor.submit(time.sleep, 1) for _ in range(400)]
    executor.flush()
    if not CONTROL:
        subprocess.run(
            f"fallocate -l {shutil.disk_usage(folder).free - (300 << 20)} {folder}/filler",
            shell=True,
            check=True,
        )
        until(lambda: cli("--timeout", 1, "mail", "send", "box", "x").returncode), time.sleep(1)
    said = "it returned"
    try:
        executor.shutdown(wait=False, cancel_futures=True)
    except ts.Error as error:
        said = f"it raised: {error}"
    time.sleep(4)
    [[left]] = rows("select count(*) from tasks where state in ('ready', 'reserved', 'waiting')")
    return left == "0", f"{said}; {left} calls are still to run"


run(test, "--disk-reserve", "400M", "--workers", "1", "--slots", "4")
