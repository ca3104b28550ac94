"""Libraries write through threads of their own, which act for the thread that has called them."""

from __future__ import annotations

import sys
import threading
import traceback
from collections.abc import Set
from types import FrameType

from .closing import is_a_wrappers, package_of
from .errors import Error

_WITH_KNOWN_THREADS = {"dask", "polars", "pyarrow"}
# Zarr's threads look like those of any pool, which may be the program's own.
_WITH_PLAIN_POOLS = {"zarr"}


def _is_a_librarys(thread: threading.Thread, stack: list[FrameType]) -> bool:
    """Python has not started it, or Dask has."""
    packages = [it for it in map(package_of, stack) if it not in sys.stdlib_module_names]
    return isinstance(thread, threading._DummyThread) or packages[-1:] == ["dask"]


def _arrows_handlers(stack: list[FrameType]) -> set[int]:
    """Arrow wraps a file system in a handler for each call, and its threads write through that."""
    if not (arrow := sys.modules.get("pyarrow.fs")):
        return set()
    held = [it for frame in stack if package_of(frame) == "pyarrow" for it in list(frame.f_locals.values())]
    held = [it.handler if type(it) is arrow.PyFileSystem else it for it in held]
    return {id(it) for it in held if type(it) is arrow.FSSpecHandler}


def acting_for(owners: Set[threading.Thread]) -> threading.Thread | None:
    """Which of these threads the current one is, or works for. It raises if that cannot be told."""
    if (own := threading.current_thread()) in owners:
        return own
    tops = sys._current_frames()
    stacks = {
        thread: [frame for frame, _ in traceback.walk_stack(top)]
        for thread in threading.enumerate()
        if (top := tops.get(thread.ident or 0))
    }
    stack = stacks.pop(own, [])
    is_known = _is_a_librarys(own, stack)
    if not is_known and not all(map(is_a_wrappers, stack)):
        return None
    libraries = _WITH_KNOWN_THREADS if is_known else _WITH_PLAIN_POOLS
    callers = [
        thread
        for thread, its in stacks.items()
        if not _is_a_librarys(thread, its) and not libraries.isdisjoint(map(package_of, its))
    ]
    if len(callers) > 1 and (handlers := _arrows_handlers(stack)):
        callers = [it for it in callers if handlers & _arrows_handlers(stacks[it])] or callers
    if owners.isdisjoint(callers):
        return None
    if is_known and len(callers) == 1:
        return callers[0]
    raise Error(
        "a transaction cannot cover this library's threads; write elsewhere without one, and then move that"
    )
