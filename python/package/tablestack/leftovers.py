"""What a function leaves behind in its interpreter. The next task must find none of it.

The task's folder is emptied. Anything that cannot safely be undone ends the interpreter.
"""

from __future__ import annotations

import _thread
import atexit
import functools
import os
import signal
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from . import _native, forks
from .errors import Error

# How long the threads and processes that a function leaves may go on.
SECONDS = _native.LEFTOVER_SECONDS
_TIMERS = signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF
_NO_TIMERS = [(0.0, 0.0)] * len(_TIMERS)


def _has_threads_to_join() -> bool:
    return threading.active_count() > 1 and any(
        not it.daemon and it is not threading.main_thread() for it in threading.enumerate()
    )


def _has_processes_to_join() -> bool:
    module = sys.modules.get("multiprocessing.process")
    return bool(module and module._children and any(not it.daemon for it in module.active_children()))


def must_be_joined() -> bool:
    """Whether a thread or a Python process is left that may yet use the task."""
    return _has_threads_to_join() or _has_processes_to_join() or forks.are_left()


def join() -> None:
    """Does as Python does at its exit: pools finish their work, and all but daemons are joined.

    A thread may be halfway through the task's effects. The interpreter is of no use afterwards.
    """

    def give_up(*_: object) -> None:
        raise Error(
            f"the function returned, but a thread or process that it left still ran {SECONDS} s "
            'later; join that, or submit the function with options(leftovers="kill")'
        )

    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(SECONDS)
    # A thread that gives work to a pool from now on is refused.
    threading._shutdown()  # type: ignore[attr-defined]
    if _has_processes_to_join():
        sys.modules["multiprocessing.util"]._exit_function()
    while forks.are_left():
        time.sleep(0.01)
    signal.alarm(0)


def exit_without_them() -> NoReturn:
    """Exits as a program does, but joins nothing. The exit code has the keeper kill the processes that are left."""
    threading._shutdown = lambda: None  # type: ignore[attr-defined]
    atexit.unregister(sys.modules["multiprocessing.util"]._exit_function)
    sys.exit(_native.EXIT_WITHOUT_LEFTOVERS)


class Threads:
    """A thread that is no daemon and raises may be halfway through the task's effects."""

    def __init__(self) -> None:
        self._hook: Callable[[Any], object] = threading.excepthook
        self._death: BaseException | None = None

    def watch(self) -> None:
        if threading.excepthook != self._note:
            self._hook, threading.excepthook = threading.excepthook, self._note

    def _note(self, death: Any) -> None:
        if death.exc_type is not SystemExit and not (death.thread and death.thread.daemon):
            self._death = self._death or death.exc_value
        # A hook that has taken the place of this one may call it in turn.
        is_nested = any(
            frame.f_code is Threads._note.__code__ for frame, _ in traceback.walk_stack(sys._getframe(1))
        )
        (threading.__excepthook__ if is_nested else self._hook)(death)

    def forget(self) -> None:
        self._death = None

    def require_none_died(self) -> None:
        if (death := self._death) is not None:
            self.forget()
            raise Error(
                "a thread of the function raised; catch that in the thread, or use a future"
            ) from death


def has_thread_or_alarm() -> bool:
    """Either would act in the next task, and in its name."""
    has_threads = threading.active_count() > 1 or _thread._count() > 0
    return has_threads or [*map(signal.getitimer, _TIMERS)] != _NO_TIMERS


def _is_importing() -> bool:
    """What a module sets as it is imported lasts as long as the module, since the import is not repeated."""
    return any(frame.f_code.co_name == "_find_and_load" for frame, _ in traceback.walk_stack(sys._getframe()))


class Surroundings:
    """The environment and the signal handlers with which the worker started this interpreter."""

    def __init__(self) -> None:
        self._temporary = os.environ["TMPDIR"]
        # Each variable's value as the next task should find it, and the variables that now differ.
        self._expected: dict[bytes, bytes | None] = dict(os.environb)
        self._changed: set[bytes] = set()
        # `os.environ` makes every change through these two.
        self._put = os.putenv
        os.putenv, os.unsetenv = self._noting(os.putenv), self._noting(os.unsetenv)
        # Whether a task here has set a handler for SIGTERM, even one that it took back before it returned.
        self.has_handled_sigterm = False
        # The handler that the next task should find, for each signal that has been given one.
        self._handlers: dict[int, object] = {}
        set_handler = signal.signal

        @functools.wraps(set_handler, ["__name__", "__qualname__", "__doc__"])
        def note_handler(signalnum: int, handler: Any) -> Any:
            self.has_handled_sigterm |= signalnum == signal.SIGTERM
            earlier = set_handler(signalnum, handler)
            self._handlers[signalnum] = handler if _is_importing() else self._handlers.get(signalnum, earlier)
            return earlier

        note_handler.__module__ = "signal"
        signal.signal = note_handler

    def _noting(self, change: Callable[..., None]) -> Callable[..., None]:
        def noted(name: Any, *value: Any) -> None:
            change(name, *value)
            name, now = os.fsencode(name), os.fsencode(*value) if value else None
            if _is_importing():
                self._expected[name] = now
            (self._changed.discard if self._expected.get(name) == now else self._changed.add)(name)

        # A function that refers to it must pickle it by name.
        noted.__module__, noted.__qualname__ = "os", change.__name__
        return noted

    def name_attempt(self, id: str, attempt: int) -> None:
        """A tool that a function runs finds these as it would in a program's task.

        It goes around `_noting`, whose look at the stack would add a quarter to an empty task's work.
        """
        own = (b"TABLESTACK_TASK", id.encode().partition(b"\0")[0]), (b"TABLESTACK_ATTEMPT", b"%d" % attempt)
        for name, value in own:
            if self._expected.get(name) != value:
                self._put(name, value)
                self._expected[name] = os.environb._data[name] = value  # type: ignore[attr-defined]

    def are_unchanged(self) -> bool:
        """A module may remember that it has set a variable, so that is never undone."""
        if self._handlers and any(signal.getsignal(n) != it for n, it in self._handlers.items()):
            return False
        return not self._changed and tempfile.tempdir in (None, self._temporary)
