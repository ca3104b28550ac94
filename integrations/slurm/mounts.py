"""Mounts for the tests in this folder."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path


@contextlib.contextmanager
def mounted(folder: Path, *flags: str, under: Sequence[str] = ()) -> Iterator[None]:
    """`under` is a command that starts the mount. At the end, the mount must have saved everything."""
    command = [*under, os.environ["TABLESTACK"], "mount", str(folder), *flags]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as mount:
        try:
            assert mount.stderr and "files are in" in (said := mount.stderr.readline()), said
            yield
        finally:
            mount.terminate()
            try:
                print(mount.communicate(timeout=60)[1], file=sys.stderr)
            finally:
                mount.kill()
    assert mount.returncode == 0
