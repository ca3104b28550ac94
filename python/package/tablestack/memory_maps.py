"""joblib's calls gather their results in a writable `numpy.memmap`. What they write to a copy of it would be lost."""

from __future__ import annotations

import os
import sys
from pathlib import Path
from typing import Any

from .errors import Error

_ADVICE = 'return the results instead, and open what is only read with mode="r"'


def _identity(file: str) -> tuple[str, int, int] | None:
    """Machines that share a folder do not share its pages, and would overwrite each other's parts."""
    if not os.path.exists(file):
        return None
    found = os.stat(file)
    return Path("/proc/sys/kernel/random/boot_id").read_text(), found.st_dev, found.st_ino


def by_name(item: Any) -> Any:
    """How to pickle an array that writes to a file. `None` for anything else."""
    numpy = sys.modules.get("numpy")
    if numpy is None or type(item) not in (numpy.ndarray, numpy.memmap) or not item.flags.writeable:
        return None
    whole = link = item
    # Between two arrays may be a `memoryview`, or the holder that `as_strided` makes.
    while (link := link.obj if type(link) is memoryview else getattr(link, "base", None)) is not None:
        if isinstance(link, numpy.ndarray):
            whole = link
    if not isinstance(whole, numpy.memmap) or whole.mode not in ("r+", "w+") or not item.size:
        return None
    if whole.filename is None or (identity := _identity(file := str(whole.filename))) is None:
        return _read_only, (numpy.array(item),)
    view = item.shape, item.dtype, item.ctypes.data - whole.ctypes.data, item.strides
    return _open, (file, identity, whole.offset, whole.nbytes, view, type(item) is numpy.memmap)


def _read_only(copy: Any) -> Any:
    """A file without a name cannot be shared, so a write must fail."""
    copy.flags.writeable = False
    return copy


def _open(file: str, identity: object, start: int, size: int, view: tuple[Any, ...], is_memmap: bool) -> Any:
    import numpy

    if _identity(file) != identity:
        raise Error(f"this worker cannot share the writable memmap {file}; {_ADVICE}")
    whole, (shape, kind, offset, strides) = numpy.memmap(file, "u1", "r+", start, size), view
    array = numpy.ndarray.__new__(
        numpy.memmap if is_memmap else numpy.ndarray, shape, kind, whole, offset, strides
    )
    if is_memmap:
        vars(array).update(vars(whole))
    return array
