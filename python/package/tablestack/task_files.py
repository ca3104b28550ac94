"""The cluster's files from inside a function, which has no credentials. Its worker reads and writes for it.

Reads see the cluster as it is. Changes are among the task's effects, and so take place when it is done. The task
remembers them, so that it is never given what it has itself replaced.
"""

from __future__ import annotations

import errno
import functools
import os
import posixpath
import tempfile
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, NoReturn

from .task import current_task

if TYPE_CHECKING:
    from ._native import _Stat

_SPOOLED_BYTES = 16 << 20


def _error(number: int, path: str) -> OSError:
    return OSError(number, os.strerror(number), path)


def _not_yet(path: str) -> OSError:
    return OSError(
        errno.EBUSY, "this task has changed it, which takes effect only when the task is done", path
    )


def _upwards(path: str) -> list[str]:
    return [path] if path == "/" else [path, *_upwards(posixpath.dirname(path))]


class Reader:
    def __init__(self, path: str) -> None:
        self._task = current_task()
        with self._task._line() as worker:
            self._number, self.stat = worker.open(path)
        self.size = self.stat[0]

    def read(self, start: int, end: int) -> bytes:
        with self._task._line() as worker:
            return worker.read(self._number, start, max(end - start, 0))


class Writer:
    def __init__(self, path: str, replace: bool) -> None:
        self._task, self._path, self._replace = current_task(), path, replace
        self._spool = tempfile.SpooledTemporaryFile(_SPOOLED_BYTES)
        self.write = self._spool.write

    def commit(self) -> None:
        with self._spool:
            self._spool.seek(0)
            self._task._pour(self._path, self._spool, self._replace)


class Connection:
    """Stands in for a `_native.Connection`."""

    cluster = "that of the task"

    def stat(self, at: str, to_ensure: bool = False) -> _Stat:
        changes = current_task()._changes
        if at in changes.made:
            return changes.made[at], 0, time.time()
        if not changes.moved_to.isdisjoint(_upwards(at)):
            raise _not_yet(at)
        if not changes.removed.isdisjoint(_upwards(at)):
            raise _error(errno.ENOENT, at)
        with current_task()._line() as worker:
            return worker.look_to_ensure(at) if to_ensure else worker.look(at, False)[0][1]

    def entries(self, at: str) -> list[tuple[str, _Stat]]:
        changes, found = current_task()._changes, {}
        if self.stat(at)[0] is not None:
            raise _error(errno.ENOTDIR, at)
        if any(at in _upwards(target) or target in _upwards(at) for target in changes.moved_to.copy()):
            # fsspec's `walk` would take an `OSError` for an empty directory.
            raise RuntimeError(str(_not_yet(at)))
        if changes.removed.isdisjoint(_upwards(at)):
            try:
                with current_task()._line() as worker:
                    found = dict(worker.look(at, True))
            except FileNotFoundError:
                if at not in changes.made:
                    raise
        found = {
            name: stat for name, stat in found.items() if posixpath.join(at, name) not in changes.removed
        }
        for path in changes.made.copy():
            if posixpath.dirname(path) == at != path:
                found[posixpath.basename(path)] = self.stat(path)
        return sorted(found.items())

    def open(self, at: str) -> Reader:
        changes = current_task()._changes
        if at in changes.made:
            raise _error(errno.EISDIR, at) if changes.made[at] is None else _not_yet(at)
        if changes.removed:
            self.stat(at)
        return Reader(at)

    def create(self, at: str, replace: bool) -> Writer:
        return Writer(at, replace)

    def make_directory(self, at: str, existing_ok: bool) -> None:
        try:
            is_directory = self.stat(at, to_ensure=existing_ok)[0] is None
        except FileNotFoundError:
            with current_task()._line() as worker:
                worker.make_directory(at)
                return current_task()._changes.note_made(at, None)
        if not (is_directory and existing_ok):
            raise _error(errno.EEXIST, at)

    def remove_directory(self, at: str) -> NoReturn:
        raise OSError(errno.ENOTSUP, "a function can remove a directory only with all that it holds", at)

    def transaction(self, near: str) -> Steps:
        return Steps()


class Steps:
    """None becomes an effect of the task if one is refused."""

    def __init__(self) -> None:
        self._steps: dict[tuple[str, ...], Callable[[], None]] = {}

    def create(self, at: str, *_: object) -> NoReturn:
        raise OSError(errno.ENOTSUP, "a function cannot append, or begin a transaction inside its own", at)

    expect = create

    def rename(self, source: str, target: str) -> None:
        Connection().stat(source)
        self._steps[source, target] = functools.partial(current_task().rename, source, target)

    def delete(self, at: str, recursive: bool) -> None:
        if Connection().stat(at)[0] is None and not recursive:
            raise _error(errno.EISDIR, at)
        self._steps[at,] = functools.partial(current_task().delete, at)

    def commit(self) -> None:
        for step in self._steps.values():
            step()
