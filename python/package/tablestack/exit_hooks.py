"""A task's `atexit` hooks run at its end, since its interpreter may be killed long after it is done.

Python itself, and many installed libraries as they are imported, register hooks that only tidy up. To run those would
cost every task a new interpreter, so they are not the task's.
"""

from __future__ import annotations

import atexit
import contextlib
import functools
import sys
import traceback
import weakref
from collections.abc import Callable
from types import FrameType
from typing import Any, NamedTuple

from . import exits, own_code


class _Hook(NamedTuple):
    function: Callable[..., object]
    call: Callable[[], object]
    # The installed package whose import registered it.
    library: str | None


class ExitHooks:
    def __init__(self) -> None:
        self._hooks: list[_Hook] = []
        # Each with the installed package that made it.
        self._finalizers: list[tuple[Any, str | None]] = []
        add: Any = atexit.register
        remove = atexit.unregister
        make_finalizer: Any = weakref.finalize.__init__

        @functools.wraps(add)
        def register(function: Any, /, *args: Any, **kwargs: Any) -> Any:
            add(function, *args, **kwargs)
            if not _is_the_interpreters(caller := sys._getframe(1)):
                library = _library_of(caller) and _library_being_imported(caller)
                self._hooks.append(_Hook(function, functools.partial(function, *args, **kwargs), library))
            return function

        @functools.wraps(remove)
        def unregister(function: Any, /) -> None:
            remove(function)
            self._hooks = [hook for hook in self._hooks if hook.function != function]

        @functools.wraps(make_finalizer)
        def note_finalizer(finalizer: Any, /, *args: Any, **kwargs: Any) -> None:
            make_finalizer(finalizer, *args, **kwargs)
            if not _is_the_interpreters(caller := sys._getframe(1)):
                self._finalizers.append((finalizer, _library_of(caller)))

        atexit.register, atexit.unregister = register, unregister
        weakref.finalize.__init__ = note_finalizer  # type: ignore[method-assign]

    def adopt_package_of(self, function: object) -> None:
        inner = function.func if isinstance(function, functools.partial) else function
        own_code.packages.add(_package(getattr(inner, "__module__", None)))

    def are_due(self) -> bool:
        if not self._hooks and not self._finalizers:
            return False
        return bool(self._due_finalizers()) or any(hook.library in own_code.packages for hook in self._hooks)

    def _due_finalizers(self) -> list[Any]:
        self._finalizers = [it for it in self._finalizers if it[0].alive]
        return [it for it, library in self._finalizers if it.atexit and library in own_code.packages]

    def run(self) -> None:
        """Calls them all, the latest first, even if one raises."""
        with contextlib.ExitStack() as calls:
            for finalizer in self._due_finalizers():
                calls.callback(_call, finalizer)
            for hook in [hook for hook in self._hooks if hook.library in own_code.packages]:
                atexit.unregister(hook.function)
                calls.callback(_call, hook.call)


def _call(hook: Callable[[], object]) -> None:
    """One hook's `sys.exit(0)` must not take the place of another's error."""
    try:
        hook()
    except SystemExit as ending:
        if not exits.is_clean_exit(ending):
            raise


def flush_logging() -> None:
    """The part of the hook of `logging` that saves anything, and that the next task does not notice."""
    for reference in getattr(sys.modules.get("logging"), "_handlerList", [])[::-1]:
        if handler := reference():
            try:
                handler.flush()
            except (OSError, ValueError):
                continue


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _is_the_interpreters(frame: FrameType) -> bool:
    package = _package(frame.f_globals.get("__name__"))
    return package == __package__ or package in sys.stdlib_module_names


def _library_of(frame: FrameType) -> str | None:
    return (
        _package(frame.f_globals.get("__name__")) if own_code.is_installed(frame.f_code.co_filename) else None
    )


def _library_being_imported(caller: FrameType) -> str | None:
    """A library that a task's module calls, as that module is imported, acts for the task."""
    modules = (frame for frame, _ in traceback.walk_stack(caller) if _is_run_by_an_import(frame))
    return next(map(_library_of, modules), None)


def _is_run_by_an_import(frame: FrameType) -> bool:
    return frame.f_back is not None and frame.f_back.f_code.co_name == "_call_with_frames_removed"
