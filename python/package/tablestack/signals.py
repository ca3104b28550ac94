"""Whether a signal has stopped the program. A handler's `sys.exit(0)` looks just like that of a program which is done.

Python keeps no record of what it has handled, so each handler is wrapped. `signal.getsignal` still gives the handler itself.
"""

from __future__ import annotations

import signal
import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any

_STOPS = (signal.SIGINT, signal.SIGTERM)
# `signal` looks its functions up here at each call, however it was imported.
_core: Any = sys.modules["_signal"]
_set, _get = _core.signal, _core.getsignal

# Whether the program has been told to stop. Its handler may only have set a flag.
has_come = False
# How many handlers have broken into the program by an exception.
breaks = 0
_are_all_watched = False


class _Watched:
    def __init__(self, handler: Callable[[int, FrameType | None], object]) -> None:
        self.handler = handler

    def __call__(self, number: int, frame: FrameType | None) -> None:
        global has_come, breaks
        has_come |= number in _STOPS
        try:
            self.handler(number, frame)
        except BaseException as error:
            if number in _STOPS or not isinstance(error, Exception):
                has_come, breaks = True, breaks + 1
            raise


def _plain(handler: object) -> object:
    return handler.handler if isinstance(handler, _Watched) else handler


def watch() -> None:
    """Only the main thread can take in the handlers that are set already."""
    global _are_all_watched
    if _are_all_watched:
        return
    _core.signal = lambda number, it: _plain(_set(number, _Watched(it) if callable(it) else it))
    _core.getsignal = lambda number: _plain(_get(number))
    if threading.current_thread() is threading.main_thread():
        _are_all_watched = True
        for number in signal.valid_signals():
            if callable(handler := _core.getsignal(number)):
                _core.signal(number, handler)
