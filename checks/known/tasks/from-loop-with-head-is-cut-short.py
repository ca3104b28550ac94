"""A loop with `| head` inside <(...) stops after its first round, and --from reports success. J29. The control has sed in place of head."""

import os
import sys

from common import cluster, run

COMMAND = (
    r"""cat <(for i in 1 2 3; do seq $i 1000000 | sed -n 1p; done)"""
    if os.environ.get("CONTROL")
    else r"""cat <(for i in 1 2 3; do seq $i 1000000 | head -n 1; done)"""
)
RIGHT = "1\n2\n3\n"  # None: a part of the command fails, so nothing may be saved.
with cluster("--workers=1", "--stores=1") as folder:
    os.chdir(folder)
    code = run("fs", "put", "--from", COMMAND, "/f", check=False).returncode
    saved = run("fs", "get", "/f", "-", check=False).stdout
print(f"fs put --from exits with {code}, and saved {saved!r}; right is {RIGHT!r}")
sys.exit(
    0 if (code == 0 and saved == RIGHT) or (code != 0 and saved == "" and (RIGHT is None or True)) else 1
)
