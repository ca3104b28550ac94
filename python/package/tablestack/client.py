"""The connection to a cluster, from which everything else is reached."""

from __future__ import annotations

import atexit
import contextlib
import functools
import multiprocessing.util
import os
import sys
import threading
import traceback
from collections.abc import Iterable
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING, Any, TypeVar

from . import _native, exits, task
from .errors import Error, JobExists, TaskFailed, Unavailable
from .job import InUse, Job
from .mail import Mailbox

if TYPE_CHECKING:
    from .files import FileSystem

Self = TypeVar("Self", bound="Client")
# The clients that have not been closed, in the order in which they were made.
_open_clients: list[Client] = []


def find_access_file(given: str | os.PathLike[str] | None) -> Path:
    """Looks where the command line does."""
    if named := given or os.environ.get("TABLESTACK_CLUSTER"):
        return Path(named).absolute()
    if task.is_within_an_interpreter():
        raise Error("a function must name the access file of a client; the default may be another cluster's")
    data = os.environ.get("XDG_DATA_HOME") or Path.home() / ".local/share"
    if not (default := Path(data, "tablestack/local/access.toml")).exists():
        raise Unavailable("there is no local cluster; use LocalCluster(), or name a cluster's access file")
    return default


def _given_paths(reuse: bool, given: Iterable[str]) -> list[str]:
    if isinstance(given, str):
        raise TypeError("`given` is a list of paths")
    if (paths := list(given)) and not reuse:
        raise ValueError("`given` needs reuse=True")
    return paths


class Client:
    """Connects to the cluster of an access file: this one, `$TABLESTACK_CLUSTER`, or that of `tablestack up`.

    It retries through failovers, and raises `Unavailable` after `timeout` seconds without progress. Threads
    may share it.
    """

    def __init__(self, access_file: str | os.PathLike[str] | None = None, *, timeout: float = 30) -> None:
        self.access_file, self._timeout = find_access_file(access_file), timeout
        self._connection = _native.Connection(self.access_file, timeout)
        self._jobs = InUse()
        atexit.register(self._close_at_exit)
        _open_clients.append(self)

    def executor(
        self, name: str | None = None, *, reuse: bool = False, given: Iterable[str] = (), resume: bool = False
    ) -> Job:
        """Begins a job. With a name, it outlives this program, and keeps its results until it is removed.

        With `reuse`, a program is skipped if its outputs were made from the same definition and inputs, and
        tasks replace stale outputs. Functions always run. A task that reads another job's output then
        fails, unless that lies at or below one of the `given` paths.

        With `resume`, it takes over the job of that name if there is one. An id that the job already has then
        gives that task's future, whatever is submitted under it. Without, an id's second use is an error.
        """
        paths = _given_paths(reuse, given)
        if name is None:
            job = self._connection.begin(f"python-{os.urandom(6).hex()}", reuse, paths)
            return Job(job, self._jobs, is_ours=True, is_named=False, is_new=True, resumes=resume)
        try:
            job, is_new = self._connection.begin(name, reuse, paths), True
        except JobExists:
            if not resume:
                raise
            job, is_new = self._connection.attach(name), False
        return Job(job, self._jobs, is_ours=True, is_new=is_new, resumes=resume)

    def attach(self, name: str, *, resume: bool = False) -> Job:
        """A job that exists, whoever began it. `resume` is as for `executor`."""
        return Job(self._connection.attach(name), self._jobs, resumes=resume)

    def submit_file(
        self, file: str | os.PathLike[str], name: str, *, reuse: bool = False, given: Iterable[str] = ()
    ) -> Job:
        """Submits a job file, and returns once it is saved. `reuse` and `given` are as for `executor`."""
        return Job(self._connection.submit_file(name, file, reuse, _given_paths(reuse, given)), self._jobs)

    def mailbox(self, name: str) -> Mailbox:
        return Mailbox(name, self._connection.mailbox(name))

    @functools.cached_property
    def files(self) -> FileSystem:
        """The cluster's files, for fsspec."""
        from .files import FileSystem

        return FileSystem(str(self.access_file), timeout=self._timeout, skip_instance_cache=True)

    def query(self, sql: str) -> Any:
        """Runs SQL on one snapshot of the cluster. Returns a `pyarrow.Table`, which has `to_pandas()`."""
        from .tables import to_arrow

        return to_arrow(self._connection.query(sql))

    def close(self) -> None:
        """Waits for the jobs that it began without a name. Those with one are closed, and run on.

        It raises if a task that was submitted through it has not been saved.
        """
        self._close(None)

    def __enter__(self: Self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        self._close(error)

    def _close_at_exit(self) -> None:
        if self._jobs.are_inherited:
            return
        jobs = list(self._jobs)
        exits.last_steps.append(self._release)
        try:
            self._leave_jobs(exits.fatal_error())
        except Error as error:
            if isinstance(error, TaskFailed) or any(job._may_lack_tasks for job in jobs):
                exits.note_loss(error)
            raise

    def _close(self, cause: BaseException | None) -> None:
        if self._jobs.are_inherited:
            return
        try:
            self._leave_jobs(cause)
        finally:
            self._release()

    def _release(self) -> None:
        """The last step of closing. At the program's end it comes after every `atexit` hook."""

    def _leave_jobs(self, cause: BaseException | None) -> None:
        """`cause` is the exception that ends the client's block or the program."""
        is_interrupted = isinstance(cause, KeyboardInterrupt)
        atexit.unregister(self._close_at_exit)
        with contextlib.suppress(ValueError):
            _open_clients.remove(self)
        self._jobs.is_attended = False
        jobs, errors = list(self._jobs), []
        try:
            for job in jobs:
                job._knows_of_failure |= exits.is_failure(cause)
                try:
                    job._leave(is_interrupted)
                except Error as error:
                    errors.append(error)
        except KeyboardInterrupt:
            if not is_interrupted:
                for job in jobs:
                    job._leave(is_interrupted=True)
            raise
        if errors:
            raise errors[0]


def flush_all() -> None:
    """Saves the tasks that were submitted through any open client."""
    for client in _open_clients:
        for job in list(client._jobs):
            if job._takes_tasks and not job._is_closed:
                job._require_saved()


def _close_in_child() -> None:
    """A child of `multiprocessing` ends without calling what `atexit` holds."""
    if not multiprocessing.parent_process():
        return
    # It would wait for its threads next, and they may still use a client.
    threading._shutdown()  # type: ignore[attr-defined]
    for client in _open_clients[::-1]:
        try:
            client._close_at_exit()
        except Error:
            traceback.print_exc()
    if exits.end_program():
        sys.exit(exits.LOSS_EXIT_CODE)


def _watch_for_end_of_child(_: object = None) -> None:
    # It comes last, since its exit would keep other finalizers from running.
    multiprocessing.util.Finalize(None, _close_in_child, exitpriority=-sys.maxsize)


_watch_for_end_of_child()
multiprocessing.util.register_after_fork(Client, _watch_for_end_of_child)
