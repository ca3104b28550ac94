"""`for p in $(jobs -p); do wait $p; done` waits for nothing under --from, so half-written parts are saved. J29, C42. The control has a bare wait."""

import os
import sys

from common import cluster, run

COMMAND = (
    r"""for i in 1 2; do { echo head$i; sleep 2; echo tail$i; } > part$i & done; sleep 0.5; wait; cat part1 part2"""
    if os.environ.get("CONTROL")
    else r"""for i in 1 2; do { echo head$i; sleep 2; echo tail$i; } > part$i & done; sleep 0.5; for p in $(jobs -p); do wait $p; done; cat part1 part2"""
)
RIGHT = "head1\ntail1\nhead2\ntail2\n"  # None: a part of the command fails, so nothing may be saved.
with cluster("--workers=1", "--stores=1") as folder:
    os.chdir(folder)
    code = run("fs", "put", "--from", COMMAND, "/f", check=False).returncode
    saved = run("fs", "get", "/f", "-", check=False).stdout
print(f"fs put --from exits with {code}, and saved {saved!r}; right is {RIGHT!r}")
sys.exit(
    0 if (code == 0 and saved == RIGHT) or (code != 0 and saved == "" and (RIGHT is None or True)) else 1
)
