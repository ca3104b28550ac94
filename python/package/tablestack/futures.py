"""Futures, and the thread that resolves those of one job."""

from __future__ import annotations

import _thread
import collections
import concurrent.futures
import contextlib
import functools
import logging
import os
import pickle
import queue
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar

from . import _native
from .calls import Described, taken_id
from .errors import Error, NotFound, RemoteTraceback, TaskFailed, TaskSkipped
from .exports import export_id
from .failures import Failures
from .unpickling import load_value

if TYPE_CHECKING:
    from ._native import _Ending

T = TypeVar("T")
# Stands for the error of each task that was withdrawn or cancelled, or was left when its job was cancelled.
_CANCELLED = concurrent.futures.CancelledError()
# So much of a spool stays in memory.
_SPOOLED_BYTES = 64 << 20


class _Spool:
    """Keeps the large values that nobody had read when their job was removed. Together they may not fit in memory."""

    def __init__(self) -> None:
        self._file, self._lock = tempfile.SpooledTemporaryFile(_SPOOLED_BYTES), threading.Lock()
        weakref.finalize(self, self._file.close).atexit = False

    def keep(self, value: bytes) -> Callable[[], bytes]:
        """Returns what reads it back."""
        with self._lock:
            start = self._file.seek(0, os.SEEK_END)
            self._file.write(value)
            self._file.flush()
        return functools.partial(self._read, start, len(value))

    def _read(self, start: int, size: int) -> bytes:
        with self._lock:
            self._file.seek(start)
            return self._file.read(size)


class _Unfetched:
    """A large value. Most of those in a graph are wanted only by other tasks."""

    def __init__(self, stored: _native.LargeValue, release: Callable[[], None] | None) -> None:
        """`release` frees the cluster's copy, if the job allows that."""
        self._read: Callable[[], bytes] | None = stored.read
        self._is_in_cluster = True
        self._lock, self._release = threading.Lock(), release

    def release_if_used(self, was_taken: bool = False) -> None:
        """One that nobody has used may have been left for `completed`."""
        if self._release and (was_taken or self._read is None):
            self._release()

    def fetch(self, spool: _Spool) -> None:
        with self._lock:
            if self._read and self._is_in_cluster:
                self._read, self._is_in_cluster = spool.keep(self._read()), False

    def get(self) -> Any:
        with self._lock:
            if self._read:
                self._value, self._read = load_value(self._read()), None
            return self._value


class _Condition(_thread.RLock):  # type: ignore[misc]
    """A `threading.Condition` that is its own lock. That class takes 1.3 kB, and several times as long to make and to use."""

    __slots__ = ("_waiters",)
    _waiters: list[object]
    wait, notify = threading.Condition.wait, threading.Condition.notify

    def notify_all(self) -> None:
        if self._waiters:
            self.notify(len(self._waiters))  # type: ignore[misc]


class Future(concurrent.futures.Future[T]):
    """One task. As an argument of another, it makes that one wait, and is replaced by the result."""

    # `_has_heir` says whether a task that waits for this one has been put on its partition.
    _was_submitted = _was_spawned = _has_heir = _has_export = False
    # Whether a task has succeeded with its value, and whether somebody may ask for that without this future.
    _was_taken = _must_stay = False
    # Notes that the program has seen how it failed.
    _show: Callable[[], None] | None = None

    def __init__(self, id: str, job: _native.Job) -> None:
        """Does what the base class does, but with a lighter condition."""
        condition: Any = _Condition()
        condition._waiters, self._condition = [], condition
        self._state, self._result, self._exception = "PENDING", None, None
        self._waiters, self._done_callbacks = [], []  # type: ignore[var-annotated]
        self._id, self._job = id, job

    @property
    def id(self) -> str:
        self._must_stay = True
        return self._id

    def __del__(self) -> None:
        if type(self._result) is _Unfetched and self._was_submitted and not self._must_stay:
            self._result.release_if_used(self._was_taken)

    def result(self, timeout: float | None = None) -> T:
        try:
            value: Any = super().result(timeout)
        except BaseException as raised:
            if raised is self._exception or type(raised) is concurrent.futures.CancelledError:
                self._note_shown()
            raise
        # The standard future passes over an exception that is false, as one is whose length is 0.
        if value is None and (error := self.exception()) is not None:
            raise error
        return value.get() if type(value) is _Unfetched else value  # type: ignore[no-any-return]

    def exception(self, timeout: float | None = None) -> BaseException | None:
        try:
            error = super().exception(timeout)
        except concurrent.futures.CancelledError:
            self._note_shown()
            raise
        self._note_shown()
        return error

    def cancelled(self) -> bool:
        if is_cancelled := super().cancelled():
            self._note_shown()
        return is_cancelled

    def cancel(self) -> bool:
        """This does nothing. See `Job.cancel_task`, `Job.shutdown` and `Job.cancel`."""
        return super().cancelled()

    def _note_shown(self) -> None:
        if self._show:
            self._show()

    def _peek(self) -> BaseException | None:
        """The error of a future that is done, without showing it."""
        return _CANCELLED if super().cancelled() else self._exception

    def __reduce__(self) -> NoReturn:
        raise TypeError("a future can be sent only among the arguments of a task")

    def _settle(self, id: str, value: Any, error: BaseException | None) -> None:
        if error is None:
            self.set_result(value)
        elif error is _CANCELLED:
            super().cancel()
            self.set_running_or_notify_cancel()
        else:
            self.set_exception(error)


class Batch:
    """The results of one `map`. A future for each would be most of what a short task costs this program."""

    def __init__(self) -> None:
        self.ids: collections.deque[str] = collections.deque()
        self._settled: queue.SimpleQueue[tuple[str, tuple[Any, BaseException | None]]] = queue.SimpleQueue()

    def _settle(self, id: str, value: Any, error: BaseException | None) -> None:
        self._settled.put((id, (value, error)))

    def results(
        self, resolver: Resolver, deadline: float | None, submit_one: Callable[[], object] | None
    ) -> Iterator[Any]:
        """After an error nobody can get the other results, so the calls that have not begun are withdrawn."""
        try:
            yield from self._in_order(resolver, deadline, submit_one)
        except Exception:
            with contextlib.suppress(Error):
                resolver.withdraw(self.ids)
            raise

    def _in_order(
        self, resolver: Resolver, deadline: float | None, submit_one: Callable[[], object] | None
    ) -> Iterator[Any]:
        early: dict[str, tuple[Any, BaseException | None]] = {}
        while self.ids:
            if submit_one:
                submit_one()
            id = self.ids[0]
            while id not in early:
                try:
                    patience = None if deadline is None else max(deadline - time.monotonic(), 0)
                    early.update([self._settled.get(timeout=patience)])
                except queue.Empty:
                    raise concurrent.futures.TimeoutError from None
            if early[id][1] is not None:
                # One error speaks for the whole map.
                for left in self.ids:
                    resolver.failures.show(left)
            # No variable keeps a result, so its memory goes as soon as the caller drops it.
            yield _result(*early.pop(self.ids.popleft()))


def _result(value: Any, error: BaseException | None) -> Any:
    if error is not None:
        raise concurrent.futures.CancelledError if error is _CANCELLED else error
    if type(value) is not _Unfetched:
        return value
    loaded = value.get()
    value.release_if_used()
    return loaded


def _exception(id: str, state: str, error: str | None, value: bytes | _native.LargeValue | None) -> Exception:
    if state == "skipped":
        return TaskSkipped(f"task {id} was skipped: {error}")
    exception: Exception = TaskFailed(f"task {id} failed: {error}")
    if value:
        summary, traceback, pickled = pickle.loads(value if isinstance(value, bytes) else value.read())
        exception = TaskFailed(f"task {id} failed: {summary}")
        # Its class may be unknown here, or may not survive being pickled.
        with contextlib.suppress(Exception, SystemExit):
            exception = load_value(pickled) if pickled else exception
        exception.__cause__ = RemoteTraceback(traceback)
    return exception


def _tell(waiter: Future[Any] | Batch, id: str, value: Any, error: BaseException | None) -> None:
    """A future runs its callbacks here, and catches only their ordinary exceptions."""
    try:
        waiter._settle(id, value, error)
    except SystemExit:
        logging.getLogger("concurrent.futures").exception("a callback of task %s tried to exit", id)


class Resolver:
    """Holds those who wait for a job's tasks. From the first on, a thread hears how the tasks end."""

    def __init__(self, job: _native.Job, releases: bool) -> None:
        """If it `releases`, a large value is freed once it has been used and nothing can ask for it."""
        self._job, self._releases = job, releases
        # Keeps the futures among each unfinished task's arguments, and so their values.
        self._taken: dict[str, list[Any]] = {}
        self._pending: dict[str, Future[Any] | Batch] = {}
        self._withdrawn: set[str] = set()
        # The ids that this program has chosen, each with the identity that its task's ending must bear, if any.
        self.chosen: dict[str, int | None] = {}
        self.failures = Failures()
        # What each unfinished task waits for.
        self._after: dict[str, list[str]] = {}
        self._large: weakref.WeakSet[_Unfetched] = weakref.WeakSet()
        self._thread: threading.Thread | None = None
        self._is_following = False
        self._lock = threading.Lock()
        # Keeps the thread from giving up on a future whose ending is being looked up.
        self._lookup = threading.RLock()
        self._progress = threading.Condition()

    def expect(self, id: str, waiter: Future[Any] | Batch) -> Future[Any] | Batch:
        """Comes before the task is added. Returns whoever waits for it, which may be an earlier one."""
        with self._lock:
            waiter = self._pending.setdefault(id, waiter)
            if not self._is_following:
                self._thread = threading.Thread(target=self._follow, name="tablestack-futures", daemon=True)
                self._thread.start()
                self._is_following = True
            return waiter

    def add(self, id: str, described: Described, needs: _native.Needs) -> None:
        what, after = described
        if self._releases and after and type(what) is tuple and type(what[1]) is list:
            self._taken[id] = what[1]
        if after:
            self._after[id] = after
        self._job.add(id, what, after, needs)

    def forget(self, id: str) -> None:
        self._pending.pop(id, None)
        self._after.pop(id, None)
        self._let_go(id, has_succeeded=False)

    def _let_go(self, id: str, has_succeeded: bool) -> None:
        """A task that has not succeeded may be retried."""
        for future in self._taken.pop(id, ()):
            if type(future) is Future:
                setattr(future, "_was_taken" if has_succeeded else "_must_stay", True)

    def take_heirless(self, ids: list[str]) -> str | None:
        """The first of these tasks that has not ended, and that this has not given before."""
        for id in ids:
            if type(future := self._pending.get(id)) is Future and not future._has_heir:
                future._has_heir = True
                return id
        return None

    def submitted(self) -> list[str]:
        """The tasks that this program has added, and that have not ended."""
        pending = self._pending.copy().items()
        return [id for id, waiter in pending if isinstance(waiter, Batch) or waiter._was_submitted]

    def withdraw(self, ids: Iterable[str]) -> None:
        """Cancels those of these tasks that have not begun."""
        if pending := [id for id in ids if id in self._pending]:
            self._withdrawn.update(pending)
            self._job.withdraw(pending)

    def await_ends(self, ids: list[str]) -> None:
        with self._progress:
            for id in ids:
                while id in self._pending and self._thread is not threading.current_thread():
                    self._progress.wait()

    def find(self, id: str) -> Future[Any]:
        """The future of a task that may have ended long ago."""
        with self._lookup:
            future = self.expect(id, Future(id, self._job))
            if isinstance(future, Batch):
                raise ValueError(f"task {id} belongs to a map, whose results come only from that")
            if ending := self._job.ending(id):
                self._resolve([ending])
        return future

    def resolved(self, ending: _Ending) -> Future[Any]:
        future: Future[Any] = Future(ending[0], self._job)
        self._settle(future, ending)
        return future

    def finish(self) -> None:
        """Returns when every future is resolved. The job must have settled."""
        if self._thread and self._thread is not threading.current_thread():
            self._thread.join()

    def failures_beside(self, known: set[str]) -> list[_Ending]:
        """Asks the job for the tasks that did not succeed."""
        follower, unseen = self._job.endings(), {}
        while (endings := follower.next()) is not None:
            for id, state, error, *_ in endings:
                if state != "done" and id not in known and id not in self._withdrawn:
                    unseen[id] = id, state, error, None, None
        return list(unseen.values())

    def fetch_large(self) -> None:
        """Fetches the values that somebody can still ask for, since the job is about to be removed."""
        spool = _Spool()
        for value in list(self._large):
            try:
                value.fetch(spool)
            except OSError as error:
                raise Error(
                    f"job {self._job.name} is kept, since its unread results do not fit in "
                    f"{tempfile.gettempdir()} ({error}); drop the futures that you do not need"
                ) from error

    def _resolve(self, endings: list[_Ending]) -> None:
        for ending in endings:
            if waiter := self._pending.pop(ending[0], None):
                self._settle(waiter, ending)
        with self._progress:
            self._progress.notify_all()

    def _settle(self, waiter: Future[Any] | Batch, ending: _Ending) -> None:
        id, state, why, stored, identity = ending
        if identity is not None and self.chosen.get(id) not in (None, identity):
            state, why, stored = "failed", taken_id(id), None
        after = self._after.pop(id, ())
        if state not in ("done", "refused"):
            self._hold_failure(waiter, id, after if state == "skipped" else None)
        if self._taken:
            self._let_go(id, state == "done")
        if state == "done" and isinstance(waiter, Future):
            waiter._has_export |= stored == _native.AWAITS_EXPORT
            if waiter._has_export:
                return self._await_export(waiter)
        value = None
        error: BaseException | None = None
        try:
            if state == "cancelled" or (state == "skipped" and id in self._withdrawn):
                error = _CANCELLED
            elif isinstance(stored, Exception):
                error = stored
            elif state != "done":
                error = _exception(id, state, why, stored)
            elif isinstance(stored, _native.LargeValue):
                may_go = self._releases and id not in self.chosen
                release = functools.partial(self._job.release, id) if may_go else None
                self._large.add(value := _Unfetched(stored, release))
            else:
                value = load_value(stored)
        except Exception as raised:
            error = raised
        except BaseException as raised:
            if (
                isinstance(raised, KeyboardInterrupt)
                and threading.current_thread() is threading.main_thread()
            ):
                raise
            # Unpickling may import a module that exits. That must end neither this thread nor the one that waits.
            error = Error(f"the result of task {id} cannot be loaded: {raised!r}")
            error.__cause__ = raised
        self._withdrawn.discard(id)
        _tell(waiter, id, value, error)

    def _await_export(self, program: Future[Any]) -> None:
        """A program's future ends as its export does."""

        def pass_on(export: Any) -> None:
            program._show = export._show
            _tell(program, program._id, None, export._peek())

        self._withdrawn.discard(program._id)
        export = self._pending.get(id := export_id(program._id))
        try:
            (export if isinstance(export, Future) else self.find(id)).add_done_callback(pass_on)
        except Error as error:
            _tell(program, program._id, None, error)

    def _hold_failure(
        self, waiter: Future[Any] | Batch, id: str, skipped_after: Sequence[str] | None
    ) -> None:
        self.failures.hold(id, skipped_after)
        if id in self._withdrawn:
            self.failures.show(id)
        elif isinstance(waiter, Future):
            waiter._show = functools.partial(self.failures.show, id)

    def _follow(self) -> None:
        failure: BaseException | None = None
        ended_at = None
        with contextlib.ExitStack() as giving_up:
            try:
                while True:
                    follower = self._job.follow()
                    while (endings := follower.next()) is not None:
                        self._resolve(endings)
                    giving_up.enter_context(self._lookup)
                    if self._job.report()[0] == "cancelled":
                        failure = _CANCELLED
                        break
                    if not self._pending:
                        break
                    # The job may have ended before it refused the last tasks.
                    self._job.flush()
                    # A retry takes endings back. Only a job that had ended all along has shown them all.
                    before, ended_at = ended_at, self._job.ended_at()
                    if before is not None and before == ended_at:
                        break
                    giving_up.close()
            except Exception as error:
                failure = error
            with self._lookup, self._lock:
                left, self._pending, self._is_following = self._pending, {}, False
        for id, waiter in left.items():
            if failure is _CANCELLED:
                self._hold_failure(waiter, id, None)
            _tell(waiter, id, None, failure or NotFound(f"job {self._job.name} ended without a task {id}"))
        with self._progress:
            self._progress.notify_all()
