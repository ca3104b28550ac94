"""After an acknowledged `fs mv`, every file has a path of at most 4,096 bytes by which it can be read. Or else the move is refused.
CONTROL=1 moves the directory to a short path."""

import os
import subprocess
import sys

import tablestack
from common import BINARY

with tablestack.LocalCluster() as cluster:

    def cli(*words, **more):
        return subprocess.run(
            [BINARY, "--cluster", str(cluster.access_file), *words], capture_output=True, **more
        )

    long = ("/" + "x" * 250) * 9
    if any(
        cli("fs", "put", "-", path, input=b"saved").returncode for path in ["/run/short", f"/run{long}/deep"]
    ):
        sys.exit(2)
    target = "/archive" + ("/short" if os.environ.get("CONTROL") else long)
    if cli("fs", "mv", "/run", target).returncode:
        target = "/run"
        print("the move was refused")
    paths = [f"{target}/short", f"{target}{long}/deep"]
    readable = sum(cli("fs", "get", path, "-").stdout == b"saved" for path in paths)
    try:
        found = f"finds {len(cluster.files.find('/'))}, with no error"
    except Exception as error:
        found = f"raises {type(error).__name__}"
    print(
        f"of 2 saved files, `fs get` can read {readable}; the longest path has {max(map(len, paths))} bytes; fsspec's find {found}"
    )
    sys.exit(0 if readable == 2 else 1)
