"""Whether a `close` saves its file. Wrappers call it alike for a file that is whole and for one that was cut short."""

from __future__ import annotations

import contextlib
import dis
import errno
import inspect
import itertools
import sys
import threading
import traceback
from types import FrameType
from typing import Any

from . import exits, signals

# They close a file after a failed block only to be rid of it. An error would take the place of that block's.
_LIBRARIES = {"dask", "numpy", "pandas", "polars", "pyarrow", "xarray", "zarr"}
_WRAPPERS = {*_LIBRARIES, "fsspec", "tablestack", *sys.stdlib_module_names}
_STACKS = (contextlib.ExitStack.__exit__.__code__, contextlib.AsyncExitStack.__aexit__.__code__)


def package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def is_a_wrappers(frame: FrameType) -> bool:
    return package_of(frame) in _WRAPPERS


def _is_told_of_no_error(end: FrameType) -> bool:
    """For the frame of an `__exit__`."""
    names, rest, _, values = inspect.getargvalues(end)
    if end.f_code in _STACKS:
        return not values.get("received_exc") and not values.get("pending_raise")
    told = [values.get(name, ...) for name in names] + list(values.get(rest or "", ()))
    return len(told) >= 3 and all(it is None for it in told[-3:])


def _shows_a_handled_error(end: FrameType) -> bool:
    """A stack has suppressed it, or a generator into which it was thrown has got to the end of its own block.

    Any other `__exit__` may be told of no error only because its caller passes none on.
    """
    if end.f_code in _STACKS:
        return bool(end.f_locals.get("suppressed_exc")) and not end.f_locals.get("pending_raise")
    flags = end.f_back.f_code.co_flags if end.f_back else 0
    return bool(flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR)) and _is_told_of_no_error(end)


def _frames_since_a_failed_block() -> list[FrameType] | None:
    """The calls that lead here from a `with` block that has raised, if this comes from one."""
    frames: list[FrameType] = []
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START":
            return frames
        frames.append(frame)
        name = frame.f_code.co_name
        if name in ("__exit__", "__aexit__") and _shows_a_handled_error(frame):
            return None
        if name == "__aexit__" and not _is_told_of_no_error(frame):
            return frames
    return None


def _is_in_a_finalizer() -> bool:
    return any(frame.f_code.co_name == "__del__" for frame, _ in traceback.walk_stack(sys._getframe()))


def _is_called_by_a_library() -> bool:
    frames = itertools.takewhile(is_a_wrappers, (frame for frame, _ in traceback.walk_stack(sys._getframe())))
    return not _LIBRARIES.isdisjoint(map(package_of, frames))


class Opening:
    """How things stood when a file was opened for writing."""

    def __init__(self) -> None:
        signals.watch()
        self._handled, self._breaks = sys.exc_info()[1], signals.breaks
        self._is_a_librarys, self.thread = _is_called_by_a_library(), threading.get_ident()

    def _is_given_up(self, file: Any, is_unwinding: bool) -> bool:
        """Whether a library has opened it, and then failed before it wrote anything, as it does for a bad option."""
        if not self._is_a_librarys or "w" not in file.mode or file.tell():
            return False
        return is_unwinding and _is_called_by_a_library()

    def discard_if_cut_short(self, file: Any, system: Any) -> None:
        """For a `close` that is not the end of the file's own block.

        A library's wrapper only closes the file, also when its block has raised. That saves nothing. An `__exit__`
        that we do not know may be such a wrapper, or may mean to save a report of the failure. It gets an error.
        """
        error = sys.exc_info()[1]
        is_unwinding = error is not self._handled and exits.cuts_short(error)
        if is_unwinding and (frames := _frames_since_a_failed_block()) is not None:
            discard(file, error)
            if not all(map(is_a_wrappers, frames)):
                why = "it was closed because a block has raised, and is not saved; to save it, close it by `with`"
                raise OSError(errno.ECANCELED, why, file.path)
        elif self._is_given_up(file, is_unwinding) and system.exists(file.path):
            file.discard()
        elif signals.breaks != self._breaks and "w" in file.mode:
            is_unawares = file._is_closed_unawares() or _is_in_a_finalizer()
            is_stopping = is_unwinding and not isinstance(error, Exception)
            if (is_unawares or is_stopping) and system.exists(file.path):
                file.discard()
                why = "a signal came while it was being written, so the old file stays"
                loss = OSError(errno.ECANCELED, why, file.path)
                if is_unawares:
                    exits.report_loss(file, loss)
                elif exits.is_clean_exit(error):
                    exits.tell_of_dropped_work(error, f"{file.path} is not saved")
                else:
                    raise loss


def discard(file: Any, error: BaseException | None) -> None:
    file.discard()
    exits.tell_of_dropped_work(error, f"{file.path} is not saved")
