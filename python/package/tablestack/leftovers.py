"""What a function leaves behind in its interpreter. The next task must find none of it.

The task's folder is emptied. Anything that cannot safely be undone ends the interpreter.
"""

from __future__ import annotations

import _thread
import atexit
import contextlib
import functools
import os
import resource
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
_LIMITS = [value for name, value in vars(resource).items() if name.startswith("RLIMIT_")]


def _has_threads_to_join() -> bool:
    main = threading.main_thread()
    return threading.active_count() > 1 and any(
        not it.daemon and it is not main for it in threading.enumerate()
    )


def _has_processes_to_join() -> bool:
    module = sys.modules.get("multiprocessing.process")
    return module is not None and any(not it.daemon for it in module.active_children())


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
    return has_threads or signal.getitimer(signal.ITIMER_REAL)[0] > 0


class Processes:
    """The processes that were started here. Orphans go to the keeper, which leads the session."""

    def __init__(self) -> None:
        self._keeper = "/proc/{0}/task/{0}".format(os.getsid(0))
        self._reaped, self._children = b"", -1
        with contextlib.suppress(OSError):
            self._children = os.open(f"{self._keeper}/children", os.O_RDONLY)
            self._reaped = self._faults_of_reaped()

    def _faults_of_reaped(self) -> bytes:
        """The page faults of all the children that the keeper has reaped. Every process has some."""
        with open(f"{self._keeper}/../../stat", "rb", 0) as status:
            return status.read().rpartition(b")")[2].split()[8]

    def need_the_keeper(self) -> bool:
        """Whether one may still run, or has ended as an orphan. Only the keeper knows if that one crashed."""
        try:
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            return True
        except ChildProcessError:
            pass
        try:
            if len(os.pread(self._children, 64, 0).split()) > 1:
                return True
            has_had_children = resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt > 0
            return has_had_children and self._faults_of_reaped() != self._reaped
        except OSError:
            return True


def _is_importing() -> bool:
    """What a module sets as it is imported lasts as long as the module, since the import is not repeated."""
    return any(frame.f_code.co_name == "_find_and_load" for frame, _ in traceback.walk_stack(sys._getframe()))


def _settings() -> tuple[object, ...]:
    blocked, niceness = signal.pthread_sigmask(signal.SIG_BLOCK, ()), os.getpriority(os.PRIO_PROCESS, 0)
    timers = [signal.getitimer(it) for it in (signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)]
    return blocked, niceness, timers, os.sched_getaffinity(0), [*map(resource.getrlimit, _LIMITS)]


class Surroundings:
    """The folder, `TMPDIR`, environment, umask and other settings with which the worker started this interpreter."""

    def __init__(self) -> None:
        self._folder, self._temporary = os.getcwd(), os.environ["TMPDIR"]
        self._look = self._look_of_folders()
        os.umask(umask := os.umask(0))
        self._umask = umask
        # Each variable's value as the next task should find it, and the variables that now differ.
        self._expected: dict[bytes, bytes | None] = dict(os.environb)
        self._changed: set[bytes] = set()
        # `os.environ` makes every change through these two.
        os.putenv, os.unsetenv = self._noting(os.putenv), self._noting(os.unsetenv)
        # Whether a task here has set a handler for SIGTERM, even one that it took back before it returned.
        self.has_handled_sigterm = False
        self._settings = _settings()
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

    def _look_of_folders(self) -> list[tuple[int, ...]]:
        """The mode, inode and device of each."""
        return [os.lstat(self._folder)[:3], os.lstat(self._temporary)[:3]]

    def has_lost_folder(self) -> bool:
        return not os.path.exists(self._folder)

    def restore(self) -> bool:
        """Returns whether the next task would find them as the first did.

        A module may remember that it has set a variable, or made a file in `TMPDIR`. So those are never undone.
        """
        os.umask(self._umask)
        if _settings() != self._settings or any(
            signal.getsignal(n) != it for n, it in self._handlers.items()
        ):
            return False
        if tempfile.tempdir not in (None, self._temporary):
            return False
        try:
            if self._changed or self._look_of_folders() != self._look or os.listdir(self._temporary):
                return False
            os.chdir(self._folder)
        except OSError:
            return False
        return _native.empty_folder(self._folder)
