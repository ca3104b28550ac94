"""A failed $(...) at the start of an indented line of a here-document is overlooked. J29. The control has no indent."""

import os
import sys

from common import cluster, run

COMMAND = (
    r"""cat <<END
header
$(cat /no/such/file)
END"""
    if os.environ.get("CONTROL")
    else r"""cat <<END
header
  $(cat /no/such/file)
END"""
)
RIGHT = None  # None: a part of the command fails, so nothing may be saved.
with cluster("--workers=1", "--stores=1") as folder:
    os.chdir(folder)
    code = run("fs", "put", "--from", COMMAND, "/f", check=False).returncode
    saved = run("fs", "get", "/f", "-", check=False).stdout
print(f"fs put --from exits with {code}, and saved {saved!r}; right is {RIGHT!r}")
sys.exit(
    0 if (code == 0 and saved == RIGHT) or (code != 0 and saved == "" and (RIGHT is None or True)) else 1
)
