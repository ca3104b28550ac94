"""The main loop of a worker's interpreter, which the worker starts as `python -m tablestack.interpreter`.

It runs one task at a time, and stays for the next of the same job, with all that it has imported. Each task
gets its own copy of its function.
"""

from __future__ import annotations

import functools
import gc
import io
import os
import pickle
import resource
import select
import socket
import sys
import time
import traceback
from collections.abc import Callable
from typing import IO, Any

from . import (
    _native,
    buffers,
    client,
    copies,
    exit_hooks,
    exits,
    forks,
    leftovers,
    own_modules,
    pickling,
    randomness,
    task,
)
from .doubles import Doubles
from .errors import Error
from .hashes import settle_hash_of_none
from .imported import note_imports
from .loading import Loader, read_row
from .outputs import Outputs

_SUMMARY_CHARACTERS = 1000
_TRACEBACK_CHARACTERS = 6000
# How much longer tasks run than it takes to look through all objects for garbage, at the least.
_WORK_PER_SWEEP = 20
# The time between two tasks counts for so much of that.
_IDLE_SHARE = 0.1
# A finalizer may leave new garbage.
_COLLECTIONS = 8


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

    def __init__(self, pipes: list[int]) -> None:
        self._pipes = pipes
        self._nowhere = [os.open(os.devnull, os.O_WRONLY)] * 2
        self._flush_c = _flusher_of_c()
        self._texts: tuple[Any, ...] = ()

    def flush(self) -> None:
        """A task may have replaced the streams, or had them buffer. What they hold belongs in its log."""
        streams: tuple[Any, ...] = (*self._texts, sys.__stdout__, sys.__stderr__)
        if (sys.stdout, sys.stderr) != self._texts:
            streams = sys.stdout, sys.stderr, *streams
        for stream in streams:
            try:
                stream.flush()
            except Exception:
                continue
        self._flush_c()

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
        self._worked = self._swept_at = self._sweep_takes = 0.0

    def collect(self) -> None:
        for _ in range(_COLLECTIONS):
            if not gc.collect():
                break

    def put_away(self, task_took: float, log: _Log) -> None:
        self._worked += task_took
        began = time.monotonic()
        if max(self._worked, _IDLE_SHARE * (began - self._swept_at)) >= _WORK_PER_SWEEP * self._sweep_takes:
            # Nobody can tell whose objects print in a sweep.
            log.close()
            gc.unfreeze()
            self.collect()
            self._worked, self._swept_at = 0.0, time.monotonic()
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
        pickled = pickling.dump_in_one_pickle(error) if isinstance(error, Exception) else b""
    except Exception:
        pickled = b""
    return f"{summary}\n{text[-_TRACEBACK_CHARACTERS:]}", pickle.dumps((summary, text, pickled))


class _Interpreter:
    def __init__(self, worker: _native.Worker, log: _Log, hatch: socket.socket) -> None:
        self._worker, self._log, self._hatch, self._process = worker, log, hatch, os.getpid()
        self._loader = Loader(worker, hatch)
        self._surroundings, self._generators = leftovers.Surroundings(), randomness.Residents(note_imports)
        self._threads, self._hooks = leftovers.Threads(), exit_hooks.ExitHooks()
        # These take all the descriptors that are open by now for the interpreter's own.
        self._baseline = _native.Baseline(os.environ["TMPDIR"])
        self._garbage, self._outputs = _Garbage(), Outputs(self._baseline)
        self._is_spent = self._kills_leftovers = False
        # The task's function and arguments, until its open files have been found.
        self._in_use: object = None

    def serve(self) -> None:
        while (next_task := self._worker.next(self._loader.forget)) is not None:
            began = time.monotonic()
            error, value = self._run(next_task)
            if error is not None and self._baseline.has_lost_folder():
                # The keeper sees the same when the interpreter has ended, and another worker then tries the task.
                sys.exit(f"its folder has gone: {error}")
            has_processes = self._baseline.needs_the_keeper()
            waits = error is None and not self._kills_leftovers
            if (has_processes and waits) or self._outputs.need_an_exit:
                return self._end_by_exit(error, value, waits)
            self._is_spent = self._is_spent or has_processes or self._baseline.is_log_displaced()
            self._garbage.put_away(time.monotonic() - began, self._log)
            self._log.open()
            is_spent = self._is_spent or leftovers.has_thread_or_alarm()
            is_spent = is_spent or not (self._surroundings.are_unchanged() and self._baseline.restore())
            self._worker.end(error, value, is_spent, self._surroundings.has_handled_sigterm)

    def _end_by_exit(self, error: str | None, value: bytes | int, waits: bool) -> None:
        """A program's exit flushes all its writers, and stops the helpers of libraries such as `multiprocessing`.

        The task is done only after that, and after the keeper has waited for the other processes or killed them.
        """
        exits.last_steps.append(self._outputs.finish)
        self._worker.end_by_exit(error, value)
        if not waits:
            leftovers.exit_without_them()

    def _run(
        self, next_task: tuple[str, int, int, bytes, list[int], list[bytes] | None, int]
    ) -> tuple[str | None, bytes | int]:
        """Returns the task's error, if any, and its value."""
        error: str | None = None
        try:
            value = self._call(*next_task)
        except BaseException as raised:
            error, value = _account_of(raised)
        if os.getpid() != self._process:
            # The function has forked, and only its parent may speak for it.
            self._log.flush()
            os._exit(1 if error else 0)
        for step in self._run_exit_hooks, lambda: self._set_clock(runs=False), self._save_what_is_open:
            try:
                step()
            except BaseException as raised:
                if error is None and not exits.is_clean_exit(raised):
                    error, value = _account_of(raised)
        with task.lock:
            task.end()
        return error, value

    def _call(
        self,
        id: str,
        attempt: int,
        slots: int,
        pickled: bytes,
        sizes: list[int],
        values: list[bytes] | None,
        format: int,
    ) -> bytes | int:
        worker, call = self._worker, read_row(pickled)
        self._kills_leftovers = call.kills_leftovers
        copies.retire()
        self._threads.forget()
        self._surroundings.name_attempt(id, attempt)
        own_modules.importer.use(call.modules, self._loader.constant)
        load = self._loader.fetch(id, call, values)
        self._generators.reseed()
        # A module may use the cluster's files as it is imported.
        task.begin((worker, id, attempt, slots, call.reads, sizes, call.resumes))
        self._in_use = function, args, kwargs = load()
        del load
        doubles = Doubles((function, *args, *kwargs.values()))
        self._hooks.adopt_package_of(function)
        self._threads.watch()
        self._set_clock(runs=True)
        if format < 14:
            value: bytes | int = pickling.dump_in_one_pickle(function(*args, **kwargs))
        else:
            value = pickling.dump_value(function(*args, **kwargs), self._file_for_result)
        if not call.kills_leftovers and leftovers.must_be_joined() and os.getpid() == self._process:
            self._is_spent = True
            self._threads.watch()
            leftovers.join()
        self._threads.require_none_died()
        doubles.require_unchanged()
        task.require_no_forked_use()
        return value

    def _set_clock(self, runs: bool) -> None:
        with task.lock:
            self._worker.set_clock(runs)

    def _file_for_result(self) -> IO[bytes] | None:
        """A file in the worker's memory, if it has one to give, and this process can fill it."""
        if (
            os.getpid() != self._process
            or resource.getrlimit(resource.RLIMIT_FSIZE)[0] != resource.RLIM_INFINITY
        ):
            return None
        with task.lock:
            given = buffers.receive(self._hatch) if self._worker.ask_for_file() else []
        return open(given[0], "wb") if given else None

    def _run_exit_hooks(self) -> None:
        if self._hooks.are_due():
            # A module would not register its hook again for the next task.
            self._is_spent = True
            self._hooks.run()
        exit_hooks.flush_logging()

    def _drop_garbage(self) -> None:
        self._in_use = None
        self._garbage.collect()

    def _save_what_is_open(self) -> None:
        try:
            self._outputs.flush(self._drop_garbage)
        finally:
            # A module that has kept one of these files would find it closed in the next task.
            self._outputs.need_an_exit |= exits.save_open_files()
            loss = exits.take_loss()
        if loss is not None:
            raise Error(f"a file that the function left open cannot be saved: {loss}") from loss
        client.flush_all()


def main() -> None:
    worker = _native.Worker()
    with socket.socket(fileno=os.dup(0)) as line:
        *pipes, hatch = socket.recv_fds(line, 1, 3)[1]
    for descriptor in (*pipes, hatch):
        os.set_inheritable(descriptor, False)
    log = _Log(pipes)
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
    log.open()
    settle_hash_of_none()
    forks.watch()
    own_modules.importer.install()
    task.prepare_for_children()
    try:
        _Interpreter(worker, log, socket.socket(fileno=hatch)).serve()
    finally:
        log.flush()
        sys.stdout, sys.stderr = sys.__stdout__, sys.__stderr__


if __name__ == "__main__":
    main()
