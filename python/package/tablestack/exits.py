"""The end of a program or a task: files that are still open are saved, and a loss changes the exit code."""

from __future__ import annotations

import atexit
import collections
import contextlib
import functools
import gc
import itertools
import os
import posixpath
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import GeneratorType
from typing import Any

from . import signals
from .errors import Error

# What Python exits with if it cannot flush a standard stream.
LOSS_EXIT_CODE = 120
# How many wrappers deep a file is looked for.
_LAYERS = 5

# The files that `close` would save, each with its cluster.
# They are kept by id, since fsspec hashes some files by their details.
_writers: dict[int, tuple[weakref.ref[Any], str]] = {}
# What the collection that is under way must not finalize.
_spared: list[Any] = []
# The first loss that happened where no caller could catch it.
_loss: BaseException | None = None
# Called at the very end of the program, after its files are saved.
last_steps: list[Callable[[], None]] = []


def is_clean_exit(error: BaseException | None) -> bool:
    """Whether `error` is none at all, or that of `sys.exit(0)`."""
    return error is None or (isinstance(error, SystemExit) and error.code in (None, 0))


def is_failure(error: BaseException | None) -> bool:
    """A generator that has yielded its last item may still end by `GeneratorExit`, as it does under `zip`."""
    return not is_clean_exit(error) and not isinstance(error, GeneratorExit)


def cuts_short(error: BaseException | None) -> bool:
    """Whether a file whose block has ended with `error` may be half written."""
    return is_failure(error) or (isinstance(error, SystemExit) and signals.has_come)


def tell_of_dropped_work(error: BaseException | None, what: str) -> None:
    """An exit prints nothing by itself. It goes on, since another exception might be caught, and keep the program alive."""
    if isinstance(error, SystemExit) and is_clean_exit(error):
        print(f"tablestack: {what}, since the program exited inside its block", file=sys.__stderr__)
        error.code = LOSS_EXIT_CODE
        if threading.current_thread() is not threading.main_thread():
            note_loss(Error(what))


def note_loss(error: BaseException) -> None:
    global _loss
    if _loss is None:
        _loss = error


def report_loss(file: Any, error: BaseException) -> None:
    print(f"tablestack: cannot save {file!r}, which was left open", file=sys.__stderr__)
    traceback.print_exception(error, file=sys.__stderr__)
    note_loss(error)


class Wrappable:
    """The finalizers of Python's streams hide errors, so a file that is closed by one must report its own."""

    _is_abandoned = False

    def _dealloc_warn(self, wrapper: object) -> None:
        """The streams that are written in C call this as they are finalized. The others get `_finalizing` set."""
        self._is_abandoned = True

    def _is_closed_unawares(self) -> bool:
        frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())]
        closers = [frame.f_locals.get("self") for frame in frames if frame.f_code.co_name == "close"]
        return self._is_abandoned or any("_finalizing" in getattr(it, "__dict__", ()) for it in closers)

    def _report_if_unheard(self, error: BaseException) -> None:
        if self._is_closed_unawares():
            report_loss(self, error)


@contextlib.contextmanager
def noting_loss() -> Iterator[None]:
    """For a finalizer, whose exception Python only prints."""
    try:
        yield
    except Exception as error:
        note_loss(error)
        raise


def take_loss() -> BaseException | None:
    global _loss
    loss, _loss = _loss, None
    return loss


def save_at_end(file: Any, cluster: str) -> None:
    if _spare_inner_layers not in gc.callbacks:
        gc.callbacks.append(_spare_inner_layers)
    _writers[id(file)] = weakref.ref(file, functools.partial(_writers.pop, id(file))), cluster


def forget(file: Any) -> None:
    """For a file whose writer has been told that it cannot be saved."""
    _writers.pop(id(file), None)


def open_files(cluster: str | None = None) -> list[Any]:
    """The files that are being written to one cluster, or to any."""
    alive = [reference() for reference, its in _writers.copy().values() if cluster in (None, its)]
    return [file for file in alive if file is not None and not file.closed]


def save_open_files(cluster: str | None = None) -> bool:
    """Closes the open files of one cluster, or of all. Returns whether there were any."""
    for file in (files := open_files(cluster)):
        file._is_abandoned = True
    return close_all(with_wrappers(files))


def close_all(items: list[Any]) -> bool:
    """Returns whether there were any."""
    for item in items:
        try:
            item.close()
        except Exception as error:
            report_loss(item, error)
    return bool(items)


def with_wrappers(files: list[Any]) -> list[Any]:
    """The files and all that is wrapped around them, in the order in which they must be closed."""
    wrappers = _find_wrappers(files) if files else {}
    return list(_outermost_first(files, wrappers, set()))


def _outermost_first(items: list[Any], wrappers: dict[int, list[Any]], met: set[int]) -> Iterator[Any]:
    for item in items:
        if id(item) not in met:
            met.add(id(item))
            yield from _outermost_first(wrappers.get(id(item), []), wrappers, met)
            yield item


def _find_wrappers(files: list[Any]) -> dict[int, list[Any]]:
    """Maps an object's id to the objects that hold it and that Python would close on collecting them.

    A `GzipFile`, `ZipFile` or `TextIOWrapper` keeps its last bytes until it is closed, so it must be closed before its file.
    """
    wrappers = collections.defaultdict(list)
    for item in _self_closing(gc.get_objects()):
        for part in _parts(item):
            wrappers[id(part)].append(item)
        if path := _path_of_parquet_writer(item):
            for file in files:
                if id(file) in _writers and file.path == path:
                    wrappers[id(file)].append(item)
    return wrappers


def _path_of_parquet_writer(item: Any) -> str | None:
    """It holds its file through compiled code, where the collector cannot look."""
    kind = getattr(sys.modules.get("pyarrow.parquet"), "ParquetWriter", None)
    if (
        kind
        and issubclass(type(item), kind)
        and isinstance(where := vars(item).get("where"), (str, os.PathLike))
    ):
        return posixpath.normpath("/" + os.fsdecode(where).rpartition("://")[2].lstrip("/"))
    return None


def _self_closing(objects: list[Any]) -> list[Any]:
    kinds = list(map(type, objects))
    try:
        distinct: Iterable[type] = set(kinds)
    except TypeError:
        distinct = dict(zip(map(id, kinds), kinds)).values()
    if not (closing := {id(kind) for kind in distinct if _closes_itself(kind)}):
        return []
    found = itertools.compress(objects, map(closing.__contains__, map(id, kinds)))
    return [item for item in found if not (isinstance(item, GeneratorType) and item.gi_running)]


def _closes_itself(kind: type) -> bool:
    """From Python 3.12 on, a `GzipFile` has a buffer within it that refers back to it."""
    return hasattr(kind, "__del__") and hasattr(kind, "close") and kind.__name__ != "_WriteBufferStream"


def _parts(item: Any) -> list[Any]:
    parts = gc.get_referents(item)
    return parts + gc.get_referents(*(part for part in parts if type(part) is dict))


def _layers_beneath(item: Any, depth: int = _LAYERS) -> list[Any]:
    """The files that are being written through `item`, and the wrappers in between."""
    layers = []
    for part in _self_closing(_parts(item)) if depth else []:
        if id(part) in _writers:
            layers.append(part)
        elif lower := _layers_beneath(part, depth - 1):
            layers += [part, *lower]
    return layers


def _spare_inner_layers(phase: str, collection: dict[str, int]) -> None:
    """The collector finalizes garbage in any order, and might close a file before what buffers for it.

    So it is left only the outermost wrapper, which closes or drops the next.
    """
    if phase == "stop":
        _spared.clear()
    elif _writers and open_files():
        for generation in range(collection["generation"] + 1):
            for item in _self_closing(gc.get_objects(generation)):
                _spared.extend(_layers_beneath(item))


class _FailsAtExit:
    """Python only prints an exception at exit. A standard stream that cannot be flushed changes the exit code."""

    def __init__(self, stream: Any) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if sys.is_finalizing():
            raise Error("some work was lost")


def end_program() -> bool:
    """Returns whether anything was lost."""
    save_open_files()
    while last_steps:
        last_steps.pop()()
    return take_loss() is not None


class _LastHook:
    """Any `atexit` hook may still write to a file, as that of `logging` does, and hooks that were registered earlier run later.

    Python drops its hooks once it has called them all, so this one does its work when it is dropped.
    """

    def __call__(self) -> None:
        pass

    def __del__(self) -> None:
        if end_program():
            sys.stderr = _FailsAtExit(sys.__stderr__)


def _forget_parents() -> None:
    _writers.clear()
    last_steps.clear()
    take_loss()


atexit.register(_LastHook())
os.register_at_fork(after_in_child=_forget_parents)
