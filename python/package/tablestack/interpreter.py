"""The main loop of a worker's interpreter, which the worker starts as `python -m tablestack.interpreter`.

It runs one task at a time, and stays for the next, with all that it has imported and the functions that it
has been sent.
"""

from __future__ import annotations

import functools
import io
import os
import pickle
import sys
import traceback
from collections.abc import Callable
from typing import Any

from . import _native, pickling, task

# How many functions stay loaded. Each may hold much data.
_FUNCTIONS = 32
_SUMMARY_CHARACTERS = 1000
_TRACEBACK_CHARACTERS = 6000


class _Stream(io.RawIOBase):
    """Keeps the end of what a task prints, for its log."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._kept, self.size = descriptor, bytearray(), 0

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor

    def close(self) -> None:
        """The next task needs it."""

    def write(self, data: Any) -> int:
        size = memoryview(data).nbytes
        self._kept += data
        self.size += size
        del self._kept[: -_native.LOG_BYTES]
        return size

    def text(self) -> io.TextIOWrapper:
        return io.TextIOWrapper(self, "utf-8", "backslashreplace", write_through=True)  # type: ignore[arg-type]

    def take(self) -> tuple[int, bytes]:
        taken, self._kept, self.size = (self.size, bytes(self._kept)), bytearray(), 0
        return taken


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


def _serve(worker: _native.Worker, stdout: _Stream, stderr: _Stream) -> None:
    @functools.lru_cache(_FUNCTIONS)
    def loader(id: bytes) -> Callable[[], Callable[..., object]]:
        return pickling.function_loader(worker.constant(id))

    def run(id: str, attempt: int, slots: int, call: bytes, sizes: list[int]) -> bytes:
        function_id, is_large, arguments, used, reads = pickle.loads(call)
        function = loader(function_id)()
        values = dict(zip(used, map(pickling.load_value, worker.values(used)))) if used else {}
        args, kwargs = pickling.load_arguments(worker.constant(arguments) if is_large else arguments, values)
        task.running = worker, id, attempt, slots, reads, sizes
        return pickling.dump_value(function(*args, **kwargs))

    process = os.getpid()
    while (next_task := worker.next()) is not None:
        try:
            error, value = None, run(*next_task)
        except BaseException as raised:
            error, value = _account_of(raised)
        if os.getpid() != process:
            # The function has forked, and only its parent may speak for it.
            os._exit(1 if error else 0)
        with task.lock:
            task.running = None
            if stdout.size or stderr.size:
                worker.log(stdout.take(), stderr.take())
            worker.end(error, value)


def main() -> None:
    worker = _native.Worker()
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
    stdout, stderr = _Stream(1), _Stream(2)
    sys.stdout, sys.stderr = stdout.text(), stderr.text()
    try:
        _serve(worker, stdout, stderr)
    finally:
        sys.stdout, sys.stderr = sys.__stdout__, sys.__stderr__


if __name__ == "__main__":
    main()
