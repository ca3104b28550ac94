"""The main loop of a worker's interpreter, which the worker starts as `python -m tablestack.interpreter`.

It runs one task at a time, and stays for the next of the same job, with all that it has imported. Each task
gets its own copy of its function.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import gc
import io
import os
import pickle
import select
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from . import _native, forks, pickling, task
from .errors import Error

# How many functions' pickles are kept. Each may hold much data.
_FUNCTIONS = 32
_SUMMARY_CHARACTERS = 1000
_TRACEBACK_CHARACTERS = 6000
# How much longer tasks run than it takes to look through all objects for garbage, at the least.
_WORK_PER_SWEEP = 20
# A finalizer may leave new garbage.
_COLLECTIONS = 8
# How long the threads and processes that a function leaves may go on.
_LEFTOVER_SECONDS = 10


class _Stream(io.RawIOBase):
    """Standard output or standard error, which no task can close."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor

    def close(self) -> None:
        """The next task needs it."""

    def write(self, data: Any) -> int:
        left = whole = memoryview(bytes(memoryview(data)))
        while left:
            try:
                left = left[os.write(self._descriptor, left) :]
            except BlockingIOError:
                # A child may have made the pipe so.
                select.select([], [self._descriptor], [])
        return len(whole)

    def text(self) -> io.TextIOWrapper:
        return io.TextIOWrapper(self, "utf-8", "backslashreplace", line_buffering=True)  # type: ignore[arg-type]


class _Log:
    """The two pipes from which the worker makes each task's log. They take the place of descriptors 1 and 2."""

    def __init__(self) -> None:
        with socket.socket(fileno=os.dup(0)) as line:
            self._pipes = socket.recv_fds(line, 1, 2)[1]
        for pipe in self._pipes:
            os.set_inheritable(pipe, False)
        self._stats = [os.fstat(pipe) for pipe in self._pipes]
        self._nowhere = [os.open(os.devnull, os.O_WRONLY)] * 2
        self._flush_c = _flusher_of_c()
        self._texts: tuple[Any, ...] = ()

    def flush(self) -> None:
        """A task may have replaced the streams, or had them buffer. What they hold belongs in its log."""
        streams: tuple[Any, ...] = (*self._texts, sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__)
        for stream in streams:
            try:
                stream.flush()
            except Exception:
                continue
        self._flush_c()

    def is_displaced(self) -> bool:
        """Whether a task has closed descriptor 1 or 2, or given it to a file. It may keep that for a later task."""
        try:
            return not all(os.path.samestat(os.fstat(n), stat) for n, stat in enumerate(self._stats, 1))
        except OSError:
            return True

    def open(self) -> None:
        self._lead_to(self._pipes)

    def close(self) -> None:
        self._lead_to(self._nowhere)

    def _lead_to(self, targets: list[int]) -> None:
        self.flush()
        if (sys.stdout, sys.stderr) != self._texts:
            self._texts = sys.stdout, sys.stderr = _Stream(1).text(), _Stream(2).text()
        os.dup2(targets[0], 1)
        os.dup2(targets[1], 2)


def _flusher_of_c() -> Callable[[], object]:
    """C holds back what is printed into a pipe. A Python may have been built without `ctypes`."""
    try:
        import ctypes

        library = ctypes.CDLL(None)
        return functools.partial(library.fflush, ctypes.c_void_p.in_dll(library, "stdout"))
    except (ImportError, OSError, ValueError):
        return lambda: None


class _Garbage:
    """Keeps the finalizers of what one task has left from running in another, and in its name.

    To look through all objects takes far longer than a short task. So what outlives such a task is frozen,
    which hides it from the collector, and is swept only now and then, between two tasks.
    """

    def __init__(self) -> None:
        self._swept_at = self._sweep_takes = 0.0

    def collect(self) -> None:
        for _ in range(_COLLECTIONS):
            if not gc.collect():
                break

    def put_away(self, task_took: float) -> None:
        began = time.monotonic()
        if began - self._swept_at >= _WORK_PER_SWEEP * self._sweep_takes:
            gc.unfreeze()
            self.collect()
            self._swept_at = time.monotonic()
            self._sweep_takes = self._swept_at - began
        if task_took < _WORK_PER_SWEEP * self._sweep_takes:
            gc.freeze()


def _account_of(error: BaseException) -> tuple[str, bytes]:
    """A task's error, and its value."""
    frames = error.__traceback__
    while frames and frames.tb_next and frames.tb_frame.f_globals is globals():
        frames = frames.tb_next
    lines = "".join(traceback.format_exception(type(error), error, frames))
    text = lines.encode(errors="backslashreplace").decode()
    summary = traceback.format_exception_only(error)[0].strip().encode(errors="backslashreplace").decode()
    summary = summary[:_SUMMARY_CHARACTERS]
    try:
        # A task's `SystemExit` must not end the program that waits for it.
        pickled = pickling.dump_value(error) if isinstance(error, Exception) else b""
    except Exception:
        pickled = b""
    return f"{summary}\n{text[-_TRACEBACK_CHARACTERS:]}", pickle.dumps((summary, text, pickled))


def _has_threads_to_await() -> bool:
    main = threading.main_thread()
    return threading.active_count() > 1 and any(
        not it.daemon and it is not main for it in threading.enumerate()
    )


def _has_processes_to_await() -> bool:
    module = sys.modules.get("multiprocessing.process")
    return module is not None and any(not it.daemon for it in module.active_children())


def _await_leftovers() -> None:
    """Does as Python does at its exit: pools finish their work, and all but daemons are joined.

    A thread may be halfway through the task's effects. The interpreter is of no use afterwards.
    """

    def give_up(*_: object) -> None:
        raise Error(
            f"the function returned, but a thread or process that it left still ran {_LEFTOVER_SECONDS} s "
            "later; join that, or make it a daemon"
        )

    # One that gives work to a pool from now on is refused.
    deaths: list[threading.ExceptHookArgs] = []
    threading.excepthook = deaths.append
    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(_LEFTOVER_SECONDS)
    threading._shutdown()  # type: ignore[attr-defined]
    if _has_processes_to_await():
        sys.modules["multiprocessing.util"]._exit_function()
    while forks.are_left():
        time.sleep(0.01)
    signal.alarm(0)
    if causes := [death.exc_value for death in deaths if death.exc_type is not SystemExit]:
        raise Error("the function returned, but a thread that it left then raised; join that") from causes[0]


def _is_still_active() -> bool:
    """Whether the task has left a thread or an alarm, which would act in the next task, and in its name."""
    has_threads = threading.active_count() > 1 or _thread._count() > 0
    return has_threads or signal.getitimer(signal.ITIMER_REAL)[0] > 0


def _may_have_processes() -> bool:
    """Whether anything runs that was started here. Orphans go to the keeper, which leads the session."""
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    try:
        with open("/proc/{0}/task/{0}/children".format(os.getsid(0))) as children:
            return len(children.read().split()) > 1
    except OSError:
        return True


def _serve(worker: _native.Worker, log: _Log) -> None:
    pickled_function, is_spent = functools.lru_cache(_FUNCTIONS)(worker.constant), False

    def run(id: str, attempt: int, slots: int, call: bytes, sizes: list[int]) -> bytes:
        nonlocal is_spent
        function_id, is_large, arguments, used, reads = pickle.loads(call)
        pickling.forget_classes()
        function = pickling.load_function(pickled_function(function_id))
        values = dict(zip(used, map(pickling.load_value, worker.values(used)))) if used else {}
        args, kwargs = pickling.load_arguments(worker.constant(arguments) if is_large else arguments, values)
        task.begin((worker, id, attempt, slots, reads, sizes))
        value = pickling.dump_value(function(*args, **kwargs))
        has_leftovers = _has_threads_to_await() or _has_processes_to_await() or forks.are_left()
        if is_spent := has_leftovers and os.getpid() == process:
            _await_leftovers()
        task.require_no_forked_use()
        return value

    process, garbage = os.getpid(), _Garbage()
    while (next_task := worker.next()) is not None:
        began = time.monotonic()
        try:
            error, value = None, run(*next_task)
        except BaseException as raised:
            error, value = _account_of(raised)
        if os.getpid() != process:
            # The function has forked, and only its parent may speak for it.
            log.flush()
            os._exit(1 if error else 0)
        garbage.collect()
        with task.lock:
            task.end()
        is_spent = is_spent or log.is_displaced()
        # Nobody can tell whose objects print in a sweep.
        log.close()
        garbage.put_away(time.monotonic() - began)
        log.open()
        # What a failed attempt has started must not run beside the next.
        is_spent = is_spent or (error is not None and _may_have_processes())
        worker.end(error, value, is_spent or _is_still_active())


def main() -> None:
    worker = _native.Worker()
    log = _Log()
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
    log.open()
    forks.watch()
    task.prepare_for_children()
    try:
        _serve(worker, log)
    finally:
        sys.stdout, sys.stderr = sys.__stdout__, sys.__stderr__


if __name__ == "__main__":
    main()
