"""The children that a function has made by `os.fork` itself. Nobody joins them, though they may yet use the task."""

from __future__ import annotations

import contextlib
import glob
import os
import sys

_PF_FORKNOEXEC = 0x40
# Whether there has been such a fork since the last look.
_has_forked = False


def watch() -> None:
    os.register_at_fork(before=_note)


def _note() -> None:
    """`multiprocessing`, and the libraries that have copied it, fork in this module and see to their children."""
    global _has_forked
    caller = sys._getframe().f_back
    if caller is None or not caller.f_code.co_filename.endswith("popen_fork.py"):
        _has_forked = True


def are_left() -> bool:
    """One that has become another program cannot use the task, and one that has left the session is a daemon."""
    global _has_forked
    if _has_forked:
        module = sys.modules.get("multiprocessing.process")
        managed = {child.pid for child in module.active_children()} if module else set()
        _has_forked = any(map(_is_a_fork, _children() - managed))
    return _has_forked


def _children() -> set[int]:
    children: set[int] = set()
    for path in glob.glob("/proc/self/task/*/children"):
        with contextlib.suppress(OSError), open(path) as listed:
            children.update(map(int, listed.read().split()))
    return children


def _is_a_fork(child: int) -> bool:
    try:
        with open(f"/proc/{child}/stat", "rb") as status:
            state, _, _, session, _, _, flags = status.read().rpartition(b")")[2].split()[:7]
    except (OSError, ValueError):
        return False
    return state != b"Z" and int(session) == os.getsid(0) and bool(int(flags) & _PF_FORKNOEXEC)
