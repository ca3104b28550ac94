"""What a function can do from inside its task.

Nothing here takes effect when it is called. It all takes effect when the function has returned, in the one
transaction that records its result. If the function raises, or its worker is lost, none of it does.
"""

from __future__ import annotations

import contextlib
import io
import itertools
import mmap
import multiprocessing
import os
import sys
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import IO, Any

from . import _native
from .calls import DEFAULTS, Caller, Described, Leftovers, Options, TaskId, made_up_id, taken_id
from .errors import Error
from .exports import export_id, export_of, has_export, last_task

_BLOCK_BYTES = 1 << 20
_SPOOLED_BYTES = 64 << 20
# Leaves room in an id for the number of a child.
_PARENT_BYTES = _native.MAX_ID_BYTES - 12

# Whoever uses the line to the worker holds this.
lock = threading.RLock()
# The line; the task's id, attempt and slots; its reads, with their sizes; and whether its job is being resumed.
_Running = tuple[_native.Worker, str, int, int, list[str], list[int], bool]
# Few tasks ask for their `Task`, so it is made from this when they do.
running: _Running | None = None
_made: Task | None = None
_process = os.getpid()
# Counts the tasks that have begun here.
_number = 0
# Shared with forked children. One that is refused the line writes its task's number here.
_refused = memoryview(mmap.mmap(-1, 8)).cast("Q")
# A child that `multiprocessing` starts afresh shares no memory. It makes the file that this variable names instead.
_NOTE_VARIABLE = "TABLESTACK_REFUSAL_NOTE"
_note = ""
_FORKED = (
    "a forked process cannot use its parent's task; return what it has made to the parent, or use threads"
)


def prepare_for_children() -> None:
    global _note
    _note = os.environ[_NOTE_VARIABLE] = os.path.abspath(".tablestack-refusal")


def is_within_an_interpreter() -> bool:
    """Whether this process is a worker's interpreter, or was started by one."""
    return bool(_note) or _NOTE_VARIABLE in os.environ


def _take_note() -> bool:
    if "multiprocessing.spawn" in sys.modules:
        with contextlib.suppress(OSError):
            os.remove(_note)
            return True
    return False


def begin(task: _Running) -> None:
    global running, _number
    running, _number = task, _number + 1
    _take_note()


def end() -> None:
    global running, _made
    running = _made = None


def require_no_forked_use() -> None:
    """A child's exception often goes unnoticed, and the task would then be done without that child's effects."""
    if _refused[0] == _number or (os.getpid() == _process and _take_note()):
        raise Error(_FORKED)


def _renew_lock() -> None:
    """The thread that holds it at a fork does not exist in the child."""
    global lock
    lock = threading.RLock()


os.register_at_fork(after_in_child=_renew_lock)


def current_task() -> Task:
    """The task that this function is running as."""
    global _made
    with lock:
        if running is None:
            if multiprocessing.parent_process() and (note := os.environ.get(_NOTE_VARIABLE)):
                open(note, "w").close()
                raise Error(_FORKED)
            raise Error("this code is not running as a task")
        if _made is None or _made._running is not running:
            _made = Task(running)
        return _made


class Changes:
    """The names that a task's effects will change, so far."""

    def __init__(self) -> None:
        # The size of each new file. A directory has none.
        self.made: dict[str, int | None] = {}
        self.removed: set[str] = set()
        self.moved_to: set[str] = set()

    def note_made(self, path: str, size: int | None) -> None:
        self.made[path] = size
        while (path := os.path.dirname(path)) not in self.made:
            self.made[path] = None

    def note_removed(self, path: str) -> None:
        self.removed.add(path)
        if self.made.pop(path, 0) is None:
            self.made = {other: size for other, size in self.made.items() if not other.startswith(f"{path}/")}


class Spawner:
    """Adds tasks to the running task's job, all with the same options."""

    def __init__(self, task: Task, options: Options) -> None:
        self._task, self._options = task, options

    def spawn(self, fn: Callable[..., object], /, *args: Any, **kwargs: Any) -> TaskId:
        """Like `Job.submit`. The new task exists only once this one is done, so it cannot be waited for."""
        with self._task._line():
            return self._add(self._task._caller.call(fn, args, kwargs, self._options))

    def run(
        self,
        argv: Sequence[str],
        *,
        inputs: Mapping[str, str] | None = None,
        outputs: Mapping[str, str] | None = None,
        env: Mapping[str, str] | None = None,
        timeout: float | None = None,
        leftovers: Leftovers | None = None,
        deletes: Iterable[str] = (),
    ) -> TaskId:
        """Like `Job.run`."""
        with self._task._line():
            what = (argv, inputs, outputs, env, timeout, leftovers, deletes)
            described = self._task._caller.program(*what, self._options)
            program = self._add(described)
            if not has_export(outputs):
                return program
            self._add(export_of(program.id, described), export_id(program.id))
            return TaskId(program.id, _was_spawned=True, _has_export=True)

    def _add(self, described: Described, id: str | None = None) -> TaskId:
        task, id = self._task, id or self._next_id()
        if id not in task._spawned:
            task._running[0].add(id, *described, task._caller.needs(self._options))
            task._spawned.add(id)
        elif not task._caller.resumes:
            raise ValueError(taken_id(id))
        return TaskId(id, _was_spawned=True)

    def _next_id(self) -> str:
        if self._options.id is not None:
            return self._options.id
        parent = self._task.id
        if len(parent.encode()) > _PARENT_BYTES:
            parent = made_up_id("", int.from_bytes(_native.constant_id(parent.encode()), "big"))
        return made_up_id(parent, next(self._task._children))


class Task(Spawner):
    """One attempt at a task."""

    def __init__(self, running: _Running) -> None:
        super().__init__(self, DEFAULTS)
        self._running = running
        worker, self.id, self.attempt, self.slots, reads, sizes, resumes = running
        self._reads = {path: (input, size) for input, (path, size) in enumerate(zip(reads, sizes))}
        self._caller = Caller(worker, self._task_of, self.id.encode(), resumes)
        self._caller.inherit_modules()
        self._children, self._changes = itertools.count(), Changes()
        self._spawned: set[str] = set()

    def _task_of(self, item: object) -> str | None:
        if not isinstance(item, TaskId):
            return None
        return export if (export := export_id(item.id)) in self._spawned else last_task(item)

    def options(
        self,
        *,
        id: str | None = None,
        after: Iterable[TaskId] = (),
        slots: int = 1,
        priority: int = 0,
        retries: int = 0,
        reads: Iterable[str] = (),
        leftovers: Leftovers = "wait",
        memory_mb: int | None = None,
        max_memory_mb: int | None = None,
        resources: Mapping[str, int] | None = None,
        labels: Iterable[str] = (),
        temporary: Iterable[str] = (),
        disk_mb: int | None = None,
        timeout_s: float | None = None,
    ) -> Spawner:
        """Like `Job.options`."""
        needs = (memory_mb, max_memory_mb, resources, labels, temporary, disk_mb, timeout_s)
        return Spawner(self, Options(id, after, slots, priority, retries, reads, leftovers, *needs))

    def open(self, path: str) -> IO[bytes]:
        """Opens one of the task's `reads`. If that is replaced before the task ends, the task runs again."""
        if path not in self._reads:
            raise Error(f"{path} is not among the task's reads; submit it with options(reads=[{path!r}])")
        return io.BufferedReader(_Input(self, *self._reads[path]), _BLOCK_BYTES)

    def read(self, path: str) -> bytes:
        with self.open(path) as file:
            return file.read()

    def write(self, path: str, data: bytes | str | IO[bytes], *, replace: bool = False) -> None:
        """Makes a file, of bytes, of text, or of the rest of an open file."""
        if data is None:
            raise TypeError("a file is made of bytes, text or an open file, and not of None")
        if not hasattr(data, "read"):
            data = io.BytesIO(data.encode() if isinstance(data, str) else data)
        file: IO[bytes] = data  # type: ignore[assignment]
        if not isinstance(file.read(0), bytes):
            raise TypeError("the file must be open in binary mode")
        if _knows_its_size(file):
            return self._pour(path, file, replace)
        # It may draw on one of the task's reads, and the line to the worker cannot carry two files at once.
        with tempfile.SpooledTemporaryFile(_SPOOLED_BYTES) as spool:
            while block := file.read(_BLOCK_BYTES):
                spool.write(block)
            if block is None:
                raise BlockingIOError(f"the source of {path} has not ended, and does not wait for more")
            spool.seek(0)
            self._pour(path, spool, replace)

    def _pour(self, path: str, file: IO[bytes], replace: bool) -> None:
        start = file.tell()
        left = max(file.seek(0, os.SEEK_END) - start, 0)
        file.seek(start)
        with self._line() as worker:
            worker.write(path, left, replace)
            self._changes.note_made(path, left)
            try:
                while left and (block := file.read(min(left, _BLOCK_BYTES))):
                    worker.pour(block)
                    left -= len(block)
            finally:
                if left:
                    # The worker waits for bytes that will never come, and a short file must not be saved.
                    os.write(2, f"the source of {path} could not be read to its end\n".encode())
                    os._exit(1)

    def rename(self, source: str, target: str) -> None:
        with self._line() as worker:
            worker.rename(source, target)
            self._changes.note_removed(source)
            self._changes.moved_to.add(target)
            self._changes.note_made(os.path.dirname(target), None)

    def delete(self, path: str) -> None:
        """Deletes a file, or a whole directory."""
        with self._line() as worker:
            worker.delete(path)
            self._changes.note_removed(path)

    def send(self, mailbox: str, body: bytes | str) -> None:
        """Sends a message, whose sender is the task's id."""
        with self._line() as worker:
            worker.send(mailbox, body.encode() if isinstance(body, str) else body)

    @contextlib.contextmanager
    def _line(self) -> Iterator[_native.Worker]:
        """Only this task may use it, and only in this process: a child has a copy of the line's buffer."""
        if os.getpid() != _process:
            _refused[0] = max(_refused[0], _number)
            raise Error(_FORKED)
        with lock:
            if running is not self._running:
                raise Error(f"task {self.id} has ended")
            yield self._running[0]


def _knows_its_size(file: IO[bytes]) -> bool:
    """A file that takes no room, as in `/proc`, may only pretend to. A wrapper may give other bytes."""
    raw = file.raw if isinstance(file, (io.BufferedReader, io.BufferedRandom)) else file
    if type(raw) is io.FileIO:
        return file.seekable() and os.fstat(raw.fileno()).st_blocks > 0
    return type(raw) is io.BytesIO


class _Input(io.RawIOBase):
    def __init__(self, task: Task, input: int, size: int) -> None:
        self._task, self._input, self._size, self._position = task, input, size, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        position = (0, self._position, self._size)[whence] + offset
        if position < 0:
            raise ValueError("a position cannot be negative")
        self._position = position
        return position

    def readall(self) -> bytes:
        return self._take(self._size)

    def readinto(self, buffer: Any) -> int:
        taken = self._take(len(buffer))
        buffer[: len(taken)] = taken
        return len(taken)

    def _take(self, count: int) -> bytes:
        with self._task._line() as worker:
            taken = worker.read(self._input, self._position, count)
        self._position += len(taken)
        return taken
