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
from collections.abc import Callable
from types import FrameType
from typing import Any, NamedTuple


class _Hook(NamedTuple):
    function: Callable[..., object]
    call: Callable[[], object]
    # The installed package that registered it as it was imported.
    library: str | None


class ExitHooks:
    def __init__(self) -> None:
        self._hooks: list[_Hook] = []
        self._own_packages: set[str | None] = {None}
        add: Any = atexit.register
        remove = atexit.unregister

        @functools.wraps(add)
        def register(function: Any, /, *args: Any, **kwargs: Any) -> Any:
            add(function, *args, **kwargs)
            caller = sys._getframe(1)
            package = _package(caller.f_globals.get("__name__"))
            if package != __package__ and package not in sys.stdlib_module_names:
                library = package if _imports_a_library(caller) else None
                self._hooks.append(_Hook(function, functools.partial(function, *args, **kwargs), library))
            return function

        @functools.wraps(remove)
        def unregister(function: Any, /) -> None:
            remove(function)
            self._hooks = [hook for hook in self._hooks if hook.function != function]

        atexit.register, atexit.unregister = register, unregister

    def adopt_package_of(self, function: object) -> None:
        """A task's own package is no library, even if it is installed."""
        inner = function.func if isinstance(function, functools.partial) else function
        self._own_packages.add(_package(getattr(inner, "__module__", None)))

    def are_due(self) -> bool:
        return any(hook.library in self._own_packages for hook in self._hooks)

    def run(self) -> None:
        """Calls them all, the latest first, even if one raises."""
        with contextlib.ExitStack() as calls:
            for hook in [hook for hook in self._hooks if hook.library in self._own_packages]:
                atexit.unregister(hook.function)
                calls.callback(hook.call)


def flush_logging() -> None:
    """The part of the hook of `logging` that saves anything, and that the next task does not notice."""
    for reference in getattr(sys.modules.get("logging"), "_handlerList", [])[::-1]:
        if handler := reference():
            with contextlib.suppress(OSError, ValueError):
                handler.flush()


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _imports_a_library(caller: FrameType) -> bool:
    is_installed = any(f"/{it}-packages/" in caller.f_code.co_filename for it in ("site", "dist"))
    frames = traceback.walk_stack(caller)
    return is_installed and any(frame.f_code.co_name == "_find_and_load" for frame, _ in frames)
