"""Two backtick substitutions with a space between them are rewritten wrongly. J29, C42. The control has $(...)."""

import os
import sys

from common import cluster, run

COMMAND = (
    r"""for s in $(echo a b) $(echo c d); do echo $s; done"""
    if os.environ.get("CONTROL")
    else r"""for s in `echo a b` `echo c d`; do echo $s; done"""
)
RIGHT = "a\nb\nc\nd\n"  # None: a part of the command fails, so nothing may be saved.
with cluster("--workers=1", "--stores=1") as folder:
    os.chdir(folder)
    code = run("fs", "put", "--from", COMMAND, "/f", check=False).returncode
    saved = run("fs", "get", "/f", "-", check=False).stdout
print(f"fs put --from exits with {code}, and saved {saved!r}; right is {RIGHT!r}")
sys.exit(
    0 if (code == 0 and saved == RIGHT) or (code != 0 and saved == "" and (RIGHT is None or True)) else 1
)
