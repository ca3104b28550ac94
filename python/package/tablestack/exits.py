"""The end of a program or a task: files that are still open are saved, and a loss changes the exit code."""

from __future__ import annotations

import atexit
import contextlib
import functools
import gc
import os
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from . import own_code, signals, wrappers
from .errors import Error

# What Python exits with if it cannot flush a standard stream.
LOSS_EXIT_CODE = 120
# How many wrappers deep a file is looked for.
_LAYERS = 5
_CODE_AND_CONSTANTS = (ModuleType, FunctionType, type, str, bytes, int, float, os.PathLike, type(None))

# The files that `close` would save, each with its cluster.
# They are kept by id, since fsspec hashes some files by their details.
_writers: dict[int, tuple[weakref.ref[Any], str]] = {}
# What the collection that is under way must not finalize.
_spared: list[Any] = []
# The first loss that happened where no caller could catch it.
_loss: BaseException | None = None
# Whether files have been closed for the program, whose finalizers may still want to write to them.
_has_closed_files = False
# Called at the very end of the program, after its files are saved.
last_steps: list[Callable[[], None]] = []
# What the parent was handling when it forked this process.
_parents_error: BaseException | None = None


def is_clean_exit(error: BaseException | None) -> bool:
    """Whether `error` is none at all, or that of `sys.exit(0)`."""
    return error is None or (isinstance(error, SystemExit) and error.code in (None, 0))


def is_failure(error: BaseException | None) -> bool:
    """A generator that has yielded its last item may still end by `GeneratorExit`, as it does under `zip`."""
    return not is_clean_exit(error) and not isinstance(error, GeneratorExit)


def fatal_error() -> BaseException | None:
    """The exception of which this program is ending, if any. A prompt or a debugger outlives those that it records."""
    if (error := sys.exc_info()[1]) is not None and error is not _parents_error:
        return error
    trace = getattr(sys, "last_traceback", None)
    is_fatal = trace is not None and trace.tb_frame.f_back is None and not hasattr(sys, "ps1")
    return getattr(sys, "last_value", None) if is_fatal else None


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

    path: str
    _is_abandoned = False
    _LOSS_EXIT_CODE = LOSS_EXIT_CODE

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

    def _report_late_write(
        self, say: Any = os.write, leave: Any = os._exit, is_finalizing: Any = sys.is_finalizing
    ) -> None:
        """For a write to a closed file. Late in Python's exit, globals may have gone, and so has the last hook."""
        if self._is_abandoned:
            why = f"{self.path} was saved before its writer had finished; close the writer, and then the file"
            say(2, f"tablestack: {why}\n".encode())
            leave(self._LOSS_EXIT_CODE) if is_finalizing() else note_loss(Error(why))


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
    if not _writers:
        return []
    alive = [reference() for reference, its in _writers.copy().values() if cluster in (None, its)]
    return [file for file in alive if file is not None and not file.closed]


def save_open_files(cluster: str | None = None) -> bool:
    """Closes the open files of one cluster, or those of all at the end of a program or task. Returns whether there were any.

    Compiled code that holds a file may have bytes for it. That code is destroyed with the globals that keep it, as at
    Python's exit. A file that it still holds then is not saved.
    """
    global _has_closed_files
    if not (files := open_files(cluster)):
        return False
    _has_closed_files = True
    for file in files:
        file._is_abandoned = True
    if cluster is not None:
        # The program goes on, and may still need an object that merely reaches one of the files.
        for owner in wrappers.distant_owners(files):
            if own_code.finalizer_of(type(owner)):
                why = "its finalizer comes after an open file was saved; close its writer, and then the file"
                report_loss(owner, Error(why))
        gc.unfreeze()
        wrappers.close_free_layers(
            wrappers.with_wrappers(files), functools.partial(close_or_report, close=_close)
        )
    elif close_in_order(files, _close):
        drop_own_globals()
        close_in_order(open_files(), _close)
    for file in open_files(cluster):
        file.discard()
        report_held(file)
    return True


def _close(layer: Any) -> None:
    try:
        layer.close()
    finally:
        forget(layer)


def close_in_order(files: list[Any], close: Callable[[Any], None]) -> list[Any]:
    """Closes files after all finalizers and wrappers, and reports each failure. Returns those that compiled code holds."""
    gc.unfreeze()
    for item in wrappers.bystanders(wrappers.with_owners(files)) if files else ():
        try:
            _finalize(item)
        except Exception:
            # It is not known to write anything, so its error is only printed, as at Python's exit.
            traceback.print_exc(file=sys.__stderr__)
    return wrappers.close_free_layers(
        wrappers.with_owners(files), functools.partial(close_or_report, close=close)
    )


def close_or_report(layer: Any, close: Callable[[Any], None]) -> None:
    """A finalizer in Python comes first, as at Python's exit, since it may do more than `close`."""
    kind: Any = type(layer)
    finalizer = getattr(kind, "__del__", None)
    is_in_python = type(finalizer) is FunctionType and own_code.is_unknown(finalizer.__globals__)
    try:
        if is_in_python or (finalizer and not hasattr(kind, "close")):
            _finalize(layer, close)
        else:
            close(layer)
    except Exception as error:
        report_loss(layer, error)


def _finalize(item: Any, close: Callable[[Any], None] = lambda _: None) -> None:
    """`close` is for a finalizer that leaves its object open, as one that only warns does."""
    kind: Any = type(item)
    try:
        kind.__del__(item)
        if hasattr(kind, "close") and getattr(item, "closed", None) is False:
            close(item)
    finally:
        # A second call might write again.
        with contextlib.suppress(Exception):
            nothing = dict.fromkeys(["close", "__del__"], lambda _: None)
            object.__setattr__(item, "__class__", type(kind.__name__, (kind,), {"__slots__": (), **nothing}))


def report_held(file: Any) -> None:
    report_loss(
        file, Error(f"compiled code may hold bytes for {file!r}; close its writer, and then the file")
    )


def drop_own_globals() -> None:
    """Destroys what they keep. Python's exit might not, since a thread or a library can keep a module's globals alive.

    Finalizers use globals too. So their objects go first, code and constants last, and later names before earlier ones.
    """
    hook, sys.unraisablehook = sys.unraisablehook, lambda it: report_loss(it.object, it.exc_value or Error())
    try:
        for is_due in (
            own_code.finalizer_of,
            lambda kind: not issubclass(kind, _CODE_AND_CONSTANTS),
            lambda _: True,
        ):
            for namespace in own_code.namespaces():
                for name in reversed(list(namespace)):
                    if not str(name).startswith("__") and is_due(type(namespace.get(name))):
                        namespace.pop(name, None)
            gc.collect()
    finally:
        sys.unraisablehook = hook


def _layers_beneath(item: Any, depth: int = _LAYERS) -> list[Any]:
    """The files that are being written through `item`, and the wrappers in between."""
    layers = []
    for part in wrappers.self_closing(wrappers.parts(item)) if depth else []:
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
            for item in wrappers.self_closing(gc.get_objects(generation)):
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


class _HearsLateWrites:
    """Python only prints the `ValueError` of a finalizer that writes to a closed wrapper, such as a `GzipFile`.

    This hook changes the exit code when it is dropped with `sys`, after the other modules. So it uses no globals.
    """

    def __init__(self) -> None:
        self._hook, self._late = sys.unraisablehook, ValueError
        why = b"tablestack: a finalizer came after an open file was saved; close its writer, and then the file\n"
        self._steps = functools.partial(os.write, 2, why), functools.partial(os._exit, LOSS_EXIT_CODE)
        self._has_heard = False

    def __call__(self, unraisable: Any) -> None:
        self._has_heard |= self._late in unraisable.exc_type.__mro__
        self._hook(unraisable)

    def __del__(self) -> None:
        if self._has_heard:
            say, leave = self._steps
            try:
                say()
            finally:
                leave()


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
        if _has_closed_files:
            sys.unraisablehook = _HearsLateWrites()


def _forget_parents() -> None:
    global _parents_error
    _parents_error = sys.exc_info()[1]
    _writers.clear()
    last_steps.clear()
    take_loss()


atexit.register(_LastHook())
os.register_at_fork(after_in_child=_forget_parents)
