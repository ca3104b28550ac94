"""Futures, and the thread that resolves those of one job."""

from __future__ import annotations

import concurrent.futures
import contextlib
import pickle
import threading
import weakref
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar

from . import _native, pickling
from .errors import NotFound, RemoteTraceback, TaskFailed, TaskSkipped

if TYPE_CHECKING:
    from ._native import _Ending

T = TypeVar("T")


class _Unfetched:
    """A large value. Most of those in a graph are wanted only by other tasks."""

    def __init__(self, stored: _native.LargeValue) -> None:
        self._stored: _native.LargeValue | None = stored
        self._lock = threading.Lock()

    def get(self) -> Any:
        with self._lock:
            if self._stored is not None:
                self._value, self._stored = pickling.load_value(self._stored.read()), None
            return self._value


class Future(concurrent.futures.Future[T]):
    """One task. As an argument of another, it makes that one wait, and is replaced by the result."""

    def __init__(self, id: str, job: _native.Job) -> None:
        super().__init__()
        self.id, self._job = id, job

    def result(self, timeout: float | None = None) -> T:
        value: Any = super().result(timeout)
        return value.get() if type(value) is _Unfetched else value  # type: ignore[no-any-return]

    def cancel(self) -> bool:
        """A task cannot be taken back by itself, so this does nothing. `Job.cancel` ends them all."""
        return self.cancelled()

    def __reduce__(self) -> NoReturn:
        raise TypeError("a future can be sent only among the arguments of a task")

    def _cancel(self) -> None:
        super().cancel()
        self.set_running_or_notify_cancel()


def _exception(id: str, state: str, error: str | None, value: bytes | _native.LargeValue | None) -> Exception:
    if state == "skipped":
        return TaskSkipped(f"task {id} was skipped: {error}")
    exception: Exception = TaskFailed(f"task {id} failed: {error}")
    if value:
        summary, traceback, pickled = pickle.loads(value if isinstance(value, bytes) else value.read())
        exception = TaskFailed(f"task {id} failed: {summary}")
        # Its class may be unknown here, or may not survive being pickled.
        with contextlib.suppress(Exception):
            exception = pickle.loads(pickled)
        exception.__cause__ = RemoteTraceback(traceback)
    return exception


class Resolver:
    """Holds a job's pending futures. From the first on, a thread hears how the job's tasks end."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._pending: dict[str, Future[Any]] = {}
        self._large: weakref.WeakSet[_Unfetched] = weakref.WeakSet()
        self._thread: threading.Thread | None = None
        self._is_following = False
        self._lock = threading.Lock()
        # Keeps the thread from giving up on a future whose ending is being looked up.
        self._lookup = threading.RLock()

    def expect(self, id: str) -> Future[Any]:
        """The future of a task that is about to be added."""
        future: Future[Any] = Future(id, self._job)
        with self._lock:
            if not self._is_following:
                self._thread = threading.Thread(target=self._follow, name="tablestack-futures", daemon=True)
                self._thread.start()
                self._is_following = True
            return self._pending.setdefault(id, future)

    def is_pending(self, id: str) -> bool:
        return id in self._pending

    def forget(self, id: str) -> None:
        self._pending.pop(id, None)

    def find(self, id: str) -> Future[Any]:
        """The future of a task that may have ended long ago."""
        with self._lookup:
            future = self.expect(id)
            if (ending := self._job.ending(id)) and self._pending.pop(id, None):
                self._resolve(future, ending)
        return future

    def resolved(self, ending: _Ending) -> Future[Any]:
        future: Future[Any] = Future(ending[0], self._job)
        self._resolve(future, ending)
        return future

    def finish(self) -> None:
        """Returns when every future is resolved. The job must have settled."""
        if self._thread and self._thread is not threading.current_thread():
            self._thread.join()

    def fetch_large(self) -> None:
        """Fetches the values that somebody can still ask for, since the job is about to be removed."""
        for value in list(self._large):
            # One that cannot be loaded fails again for whoever wants it.
            with contextlib.suppress(Exception):
                value.get()

    def _resolve(self, future: Future[Any], ending: _Ending) -> None:
        _, state, _, value = ending
        result: Any
        try:
            if state != "done":
                return future.set_exception(_exception(*ending))
            if isinstance(value, _native.LargeValue):
                self._large.add(result := _Unfetched(value))
            else:
                result = pickling.load_value(value)
        except Exception as error:
            return future.set_exception(error)
        future.set_result(result)

    def _follow(self) -> None:
        failure, is_cancelled = None, False
        try:
            follower = self._job.follow()
            while (endings := follower.next()) is not None:
                self._resolve_all(endings)
            is_cancelled = self._job.report()[0] == "cancelled"
        except Exception as error:
            failure = error
        with self._lookup, self._lock:
            left, self._pending, self._is_following = self._pending, {}, False
        for id, future in left.items():
            if is_cancelled:
                future._cancel()
            else:
                future.set_exception(failure or NotFound(f"job {self._job.name} ended without a task {id}"))

    def _resolve_all(self, endings: list[_Ending]) -> None:
        take = self._pending.pop
        for ending in endings:
            if future := take(ending[0], None):
                self._resolve(future, ending)
