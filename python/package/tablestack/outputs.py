"""The local files that a function leaves open for writing. Any object, in Python or compiled, may hold bytes for them.

Only a program's exit makes all such objects write. So the interpreter exits, before its task is done, if a descriptor
is still open for writing. It stays only for a plain file that provably has nothing wrapped around it, such as a log,
and only while the task's own code has no finalizer left to run.
"""

from __future__ import annotations

import contextlib
import fcntl
import gc
import io
import os
import stat
import sys
from collections.abc import Callable, Iterator
from typing import Any

from . import _native, exits, own_code, wrappers

_BUFFERS = (io.BufferedWriter, io.BufferedRandom)
# A flush leaves nothing in these. They are told by `id`, since a class may have no hash.
_PLAIN = frozenset(map(id, [io.TextIOWrapper, *_BUFFERS, io.FileIO]))


class Outputs:
    def __init__(self, baseline: _native.Baseline) -> None:
        self._baseline = baseline
        self._own = {name for name in os.listdir("/proc/self/fd") if int(name) > 2 and _is_open(int(name))}
        self._folder = os.path.join(os.getcwd(), "")
        # The namespace and name of each lone file, by its descriptor.
        self._lone: dict[int, tuple[dict[str, Any], str]] = {}
        self._layers: list[Any] = []
        # The collector might finalize a cluster file before these, so they are kept until that is saved.
        self._owners: list[Any] = []
        self.need_an_exit = False

    def flush(self, drop_garbage: Callable[[], None]) -> None:
        """Calls `drop_garbage` while no file can be finalized before its wrapper. Sets `need_an_exit`."""
        self.need_an_exit = True
        if self._baseline.has_same_descriptors() and not (self._lone or exits.open_files() or _shelves()):
            drop_garbage()
            self.need_an_exit = False
            return
        try:
            self._owners = wrappers.distant_owners(exits.open_files())
            is_open = bool(self._unaccounted() or _shelves())
            self._layers = wrappers.with_wrappers(self._files()) if is_open else []
        finally:
            drop_garbage()
        if self._owners or any(
            id(type(layer)) not in _PLAIN for layer in self._layers if not _is_closed(layer)
        ):
            return
        while self._layers:
            _flush(self._layers.pop(0))
        if is_open:
            drop_garbage()
        # A finalizer may have written to a lone file, and one that has yet to run may.
        self.need_an_exit = bool((is_open or self._lone) and self._unaccounted()) or bool(
            self._lone and wrappers.finalized_by(own_code.is_own)
        )

    def finish(self) -> None:
        """For the interpreter's exit, after its hooks. Finalizers would hide an error, and might run in a bad order."""
        gc.unfreeze()
        self._lone, self._owners = {}, []
        held = exits.close_in_order(self._files(), self._finish_layer)
        if self.need_an_exit:
            # These must outlive the finalizers that write to them.
            held += [layer for layer in wrappers.with_wrappers(self._files()) if id(type(layer)) in _PLAIN]
            self._layers = []
            exits.drop_own_globals()
            held = exits.close_in_order(self._files(), self._finish_layer)
        for layer in held:
            if id(type(layer)) in _PLAIN:
                exits.close_or_report(layer, _flush)
            elif not _is_closed(layer):
                exits.report_held(layer)

    @staticmethod
    def _finish_layer(layer: Any) -> None:
        """A plain layer stays open, since a finalizer may yet write to it."""
        if id(type(layer)) in _PLAIN:
            _flush(layer)
        else:
            layer.close()

    def _files(self) -> list[Any]:
        descriptors = self._descriptors()
        raw = [item for item in gc.get_objects() if issubclass(type(item), io.FileIO)]
        return [file for file in raw if not file.closed and file.fileno() in descriptors] + _shelves()

    def _descriptors(self) -> set[int]:
        numbers = map(int, set(os.listdir("/proc/self/fd")) - self._own)
        return {number for number in numbers if self._is_output(number)}

    def _is_output(self, descriptor: int) -> bool:
        """Nobody can read a file that has no name, or one in the task's folder, once the task is done."""
        try:
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
                return False
            found = os.fstat(descriptor)
            if not stat.S_ISREG(found.st_mode) or not found.st_nlink:
                return False
            return not os.readlink(f"/proc/self/fd/{descriptor}").startswith(self._folder)
        except OSError:
            return _is_open(descriptor)

    def _unaccounted(self) -> set[int]:
        """Flushes the lone files, and returns the other descriptors of output."""
        descriptors = self._descriptors()
        if not descriptors:
            self._lone.clear()
            return descriptors
        if any(
            number not in self._lone or _lone_file(*self._lone[number]) != number for number in descriptors
        ):
            known = self._lone
            self._lone = {number: place for place in _places() if (number := _lone_file(*place)) is not None}
            if (self._lone.keys() & descriptors) - known.keys():
                # Earlier tasks may have left finalizers, which could not write to it then.
                gc.unfreeze()
        self._lone = {number: place for number, place in self._lone.items() if number in descriptors}
        for namespace, name in self._lone.values():
            namespace[name].flush()
        return descriptors - self._lone.keys()


def _places() -> Iterator[tuple[dict[str, Any], str]]:
    """Where a lone file is looked for: in the globals of the task's own modules, and in the handlers of `logging`."""
    for namespace in own_code.namespaces():
        yield from ((namespace, name) for name in list(namespace))
    for reference in getattr(sys.modules.get("logging"), "_handlerList", [])[:]:
        if type(handler := reference()).__module__.partition(".")[0] == "logging":
            yield vars(handler), "stream"


def _lone_file(namespace: dict[str, Any], name: str) -> int | None:
    """The descriptor of a file from `open`, if this name is the only way to any of its layers.

    Each count includes the argument of `getrefcount`. A text file refers to both layers beneath it.
    """
    kind = type(namespace.get(name))
    if id(kind) not in _PLAIN or sys.getrefcount(namespace[name]) != 2:
        return None
    with contextlib.suppress(ValueError):
        file, raw_references = namespace[name], 2
        if kind is io.TextIOWrapper:
            if sys.getrefcount(file.buffer) != 2:
                return None
            file, raw_references = file.buffer, 3
        if type(file) in _BUFFERS and type(file.raw) is io.FileIO:
            return file.fileno() if sys.getrefcount(file.raw) == raw_references else None
        return file.fileno() if type(file) is io.FileIO else None
    return None


def _shelves() -> list[Any]:
    """The open databases of `dbm.dumb`, which `shelve` uses. They hold changes back, but no descriptor."""
    if (kind := getattr(sys.modules.get("dbm.dumb"), "_Database", None)) is None:
        return []
    found = [item for item in gc.get_referrers(kind) if type(item) is kind]
    return [item for item in found if getattr(item, "_index", None) is not None and not item._readonly]


def _flush(layer: Any) -> None:
    if not _is_closed(layer):
        layer.flush()


def _is_closed(layer: Any) -> bool:
    try:
        return getattr(layer, "closed", False) is True
    except ValueError:
        # It has been detached from its file.
        return True


def _is_open(descriptor: int) -> bool:
    try:
        return fcntl.fcntl(descriptor, fcntl.F_GETFD) >= 0
    except OSError:
        return False
