"""Local paths that the user names, and the local end of `get`."""

from __future__ import annotations

import contextlib
import os
import re
import shutil
import stat
import tempfile
from collections.abc import Iterator
from typing import IO

from . import _native


def local_path(given: str | os.PathLike[str]) -> str:
    """Refuses a URL, except fsspec's two for an absolute local path."""
    path = re.sub("^(file|local)://(?=/)", "", os.fsdecode(given))
    _native.refuse_url(path)
    return path


def local_paths(given: str | list[str]) -> str | list[str]:
    return local_path(given) if isinstance(given, str) else [local_path(each) for each in given]


def _is_held(path: str) -> bool:
    """Whether another name or an open file of this program leads to it. Those would not see a file that takes its name."""
    if not os.path.exists(path) or not stat.S_ISREG((found := os.stat(path)).st_mode):
        return False
    if os.path.abspath(path).startswith(("/dev/std", "/dev/fd/", "/proc/")):
        return False
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.path.samestat(found, os.fstat(int(descriptor))):
                return True
    return found.st_nlink > 1


@contextlib.contextmanager
def local_target(path: str) -> Iterator[IO[bytes] | _native.LocalTarget]:
    """The file changes only once all of its new bytes have come."""
    if _is_held(path):
        with tempfile.TemporaryFile() as spool:
            yield spool
            spool.seek(0)
            with open(path, "wb") as file:
                shutil.copyfileobj(spool, file)
                file.flush()
                os.fsync(file.fileno())
    else:
        with contextlib.closing(_native.LocalTarget(path)) as target:
            yield target
            target.finish()
