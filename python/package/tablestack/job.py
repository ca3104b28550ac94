"""A job, which is also a `concurrent.futures.Executor`.

The job lives in the cluster, and this object only looks at it. One without a name is removed when it is
shut down, and cancelled by Ctrl-C, since nobody could get its results. One with a name outlives its program.
"""

from __future__ import annotations

import concurrent.futures
import contextlib
import itertools
import logging
import multiprocessing
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from types import TracebackType
from typing import Any, Literal, NamedTuple, TypeVar

from . import _native, exits
from .calls import DEFAULTS, Caller, Described, Leftovers, Options, TaskId, made_up_id, taken_id
from .errors import Error, NotFound, OutcomeUnknown, TaskFailed, Unavailable
from .exports import export_id, export_of, has_export
from .failures import Failures
from .futures import Batch, Future, Resolver

T = TypeVar("T")


@dataclass(frozen=True)
class Report:
    """How a job stands. The counts lag a little until it has ended."""

    state: Literal["running", "done", "failed", "invalid", "cancelled"]
    flaw: str | None
    tasks: int
    done: int
    failed: int
    skipped: int
    digest: str
    # Of the tasks that are done, those that did not run.
    reused: int = 0


class Log(NamedTuple):
    """An attempt that still runs, or was cut short, has no exit code."""

    exit_code: int | None
    stdout: bytes
    stderr: bytes


class InUse(set["Job"]):
    """The jobs that a client must see to when it closes. After that, nobody does."""

    is_attended = True

    def __init__(self) -> None:
        self._process = os.getpid()

    @property
    def are_inherited(self) -> bool:
        """A forked child leaves its parent's jobs and client alone, also as it leaves their blocks."""
        return self._process != os.getpid()


class Submitter:
    """Adds tasks to a job, all with the same options."""

    def __init__(self, job: Job, options: Options) -> None:
        self._job, self._options = job, options

    def submit(self, fn: Callable[..., T], /, *args: Any, **kwargs: Any) -> Future[T]:
        """Has a worker call `fn`, once the futures among its arguments have their results.

        It returns before the task is saved. See `Job.flush`.
        """
        return self._add(fn, self._job._open_caller().call, fn, args, kwargs)

    def map(
        self,
        fn: Callable[..., T],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int = 1,
        buffersize: int | None = None,
    ) -> Iterator[T]:
        """Yields the calls' results in order. Each is a task of its own.

        It submits them all at once, or only `buffersize` of them and then one more for each result that is taken.
        """
        deadline = None if timeout is None else time.monotonic() + timeout
        if chunksize < 1:
            raise ValueError("chunksize must be >= 1.")
        if buffersize is not None and not isinstance(buffersize, int):
            raise TypeError("buffersize must be an integer or None")
        if buffersize is not None and buffersize < 1:
            raise ValueError("buffersize must be None or > 0")
        if self._options.id is not None:
            raise ValueError("the tasks of a map cannot all have one id")
        job, batch, options, calls = self._job, Batch(), self._options, zip(*iterables)
        function, stem = job._open_caller().function(fn), job._stem(fn)

        def submit(count: int | None) -> None:
            for args in itertools.islice(calls, count):
                described = job._open_caller().call(fn, args, {}, options, function)
                batch.ids.append(id := job._new_id(stem, described[1]))
                job._resolver.expect(id, batch)
                try:
                    job._resolver.add(id, described, options.needs)
                except BaseException:
                    job._resolver.forget(id)
                    raise
            job._save_if_unattended()

        submit(buffersize)
        return batch.results(job._resolver, deadline, (lambda: submit(1)) if buffersize else None)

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
    ) -> Future[None]:
        """Has a worker run a program in a fresh folder, like an `exec` task of a job file."""
        described = self._job._open_caller().program(
            argv, inputs, outputs, env, timeout, leftovers, deletes, self._options
        )
        future = self._add(None, lambda _: described)
        if has_export(outputs):
            future._has_export = True
            export = self._add_as(export_id(future.id), lambda: export_of(future.id, described))
            export._was_submitted = True
            self._job._save_if_unattended()
        return future

    def _add(self, fn: object, describe: Callable[..., Described], *what: Any) -> Future[Any]:
        job, id = self._job, self._options.id
        if id is None:
            described = describe(*what, self._options)
            id = job._new_id(job._stem(fn), described[1])
            future = self._send(id, described, self._options.needs)
        else:
            future = self._add_as(id, lambda: describe(*what, self._options))
        future._was_submitted = True
        job._save_if_unattended()
        return future

    def _add_as(self, id: str, describe: Callable[[], Described]) -> Future[Any]:
        """A second use that this program cannot see, as in a race or an outage, is left to the stores."""
        job, chosen = self._job, self._job._resolver.chosen
        if id not in chosen and not job._is_known_to_have(id):
            described, needs = describe(), job._caller.needs(self._options)
            with job._choosing:
                if id not in chosen:
                    try:
                        # This comes before the waiter, so that no other task's ending can reach it unchecked.
                        chosen[id] = needs.identity(id, described[0])
                        return self._send(id, described, needs)
                    except BaseException:
                        # Ctrl-C may have come just after the task was queued.
                        if job._native.last_signed != id:
                            chosen.pop(id, None)
                        raise
        if not job._caller.resumes:
            raise ValueError(taken_id(id))
        return job._resolver.find(id)

    def _send(self, id: str, described: Described, needs: _native.Needs) -> Future[Any]:
        resolver = self._job._resolver
        own: Future[Any] = Future(id, self._job._native)
        future: Future[Any] = resolver.expect(id, own)  # type: ignore[assignment]
        try:
            resolver.add(id, described, needs)
        except BaseException:
            if future is own:
                resolver.forget(id)
            raise
        return future


class Job(Submitter, concurrent.futures.Executor):
    """Made by `Client.executor`, `Client.attach` or `Client.submit_file`."""

    def __init__(
        self,
        job: _native.Job,
        in_use: InUse,
        *,
        is_ours: bool = False,
        is_named: bool = True,
        is_new: bool = False,
        resumes: bool = False,
    ) -> None:
        """It is among `in_use` while its client must see to it at the end: if it is ours, or has been added to."""
        super().__init__(self, DEFAULTS)
        self._native, self._in_use, self._is_ours, self._is_named = job, in_use, is_ours, is_named
        # Whether this program has begun the job, so that no earlier one can have used an id.
        self._is_new, self._choosing = is_new, threading.RLock()
        self._resolver = Resolver(job, releases=not is_named)
        self._caller = Caller(
            job, self._task_of, secrets.token_bytes(), resumes, job.name if is_named else None
        )
        self._token, self._numbers = secrets.token_urlsafe(6), itertools.count()
        self._takes_tasks, self._is_closed, self._is_removed = job.grows, False, False
        self._may_lack_tasks = self._is_being_removed = self._knows_of_failure = False
        self._has_cancelled = self._has_told = False
        if is_ours:
            in_use.add(self)

    @property
    def name(self) -> str:
        return self._native.name

    def __repr__(self) -> str:
        return f"<tablestack.Job {self.name}>"

    def options(
        self,
        *,
        id: str | None = None,
        after: Iterable[Future[Any] | TaskId] = (),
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
    ) -> Submitter:
        """Use it as `job.options(retries=2).submit(...)`.

        `id` names the task. Its second use is an error, unless the executor was made with `resume=True`.
        `after` adds tasks to wait for. `reads` lists the files that the task may open.
        The rest are as in a job file.
        """
        needs = (memory_mb, max_memory_mb, resources, labels, temporary, disk_mb, timeout_s)
        return Submitter(self, Options(id, after, slots, priority, retries, reads, leftovers, *needs))

    def future(self, id: str | TaskId) -> Future[Any]:
        """The future of any of the job's tasks, whoever added it or is yet to."""
        future = self._resolver.find(id if isinstance(id, str) else id.id)
        if isinstance(id, TaskId):
            future._was_spawned |= id._was_spawned
            future._has_export |= id._has_export
        return future

    def completed(self) -> Iterator[Future[Any]]:
        """Each of the job's tasks once, as it ends, until the job has. It closes a job that is ours."""
        self._native.stop_releasing()
        self._hand_over()
        follower, seen = self._native.endings(), set()
        # The endings of programs, by the ids of their exports.
        held = {}
        while (endings := follower.next()) is not None:
            for ending in endings:
                if (id := ending[0]) in seen:
                    continue
                seen.add(id)
                if ending[3] == _native.AWAITS_EXPORT and export_id(id) not in seen:
                    held[export_id(id)] = ending
                    continue
                yield self._resolver.resolved(ending)
                if id in held:
                    yield self._resolver.resolved(held.pop(id))
        yield from map(self._resolver.resolved, held.values())

    def log(self, task: str | Future[Any] | TaskId, attempt: int | None = None) -> Log | None:
        """What a task has printed so far, if anything: in this attempt, counted from 1, or in its latest."""
        log = self._once_arrived(task, lambda id: self._native.log(id, attempt))
        return log and Log(*log)

    def cancel_task(self, task: str | Future[Any] | TaskId) -> bool:
        """Stops one task, even if it runs. Its future is cancelled, and the tasks that need it are skipped.

        Returns false if the task had ended in another way.
        """
        if is_cancelled := self._once_arrived(task, self._native.cancel_task):
            self._resolver.failures.show(task if isinstance(task, str) else task.id)
        return is_cancelled

    def _once_arrived(self, task: str | Future[Any] | TaskId, ask: Callable[[str], T]) -> T:
        """A task that has just been submitted or spawned may still be on its way to its partition."""
        id = task if isinstance(task, str) else task.id
        with contextlib.suppress(NotFound):
            return ask(id)
        was_spawned = not isinstance(task, str) and task._was_spawned
        deadline = time.monotonic() + self._native.timeout
        while id in self._resolver.submitted() or (was_spawned and self._native.ended_at() is None):
            if was_spawned and time.monotonic() > deadline:
                raise Unavailable(
                    f"task {id} has not reached its partition; the task that spawned it may have failed"
                )
            self.flush()
            with contextlib.suppress(NotFound):
                return ask(id)
            time.sleep(0.01)
        return ask(id)

    def report(self) -> Report:
        return Report(*self._native.report())  # type: ignore[arg-type]

    def flush(self) -> None:
        """Returns once all the tasks submitted so far are saved, and so will run whatever becomes of us."""
        self._native.flush()

    def close(self) -> None:
        """Lets the job end when its tasks have. From now on, only they can add to it.

        It returns once all the job's partitions have heard, and so waits for one that is down.
        """
        self._close()
        self._native.await_close()

    def _close(self) -> None:
        self._takes_tasks = False
        if self._native.grows and not self._is_closed:
            self._require_saved()
            self._native.close()
            self._is_closed = True

    def wait(self, timeout: float | None = None) -> Report:
        """Waits for the job's end. It closes a job that is ours."""
        self._hand_over()
        report = self._await_end(timeout)
        self._knows_of_failure = report.state != "done"
        return report

    def _await_end(self, timeout: float | None = None) -> Report:
        if (report := self._native.wait(timeout)) is None:
            raise TimeoutError(f"job {self.name} is still running")
        self._resolver.finish()
        return Report(*report)  # type: ignore[arg-type]

    def cancel(self) -> None:
        """Starts nothing more, and stops what runs. The futures that are left are cancelled."""
        self._has_cancelled = True
        self._native.cancel()
        self._is_closed = True

    def pause(self) -> None:
        """Starts no further task until `resume`. Those that run finish, and more can be submitted."""
        self._native.set_paused(True)

    def resume(self) -> None:
        """Lets the tasks of a paused job start again."""
        self._native.set_paused(False)

    def set_priority(self, priority: int) -> None:
        """Gives this priority to the tasks that have not started, and to all that are submitted later."""
        if not -100 <= priority <= 100:
            raise ValueError(f"`priority` must be from -100 to 100, not {priority}")
        self._native.set_priority(priority)

    def retry(self) -> None:
        """Runs again what is not done in a failed or cancelled job.

        From then on, `future` and `completed` give the new results.
        """
        if self.report().state in ("failed", "cancelled"):
            # The thread may still hold old endings, which it would give to new futures.
            self._resolver.finish()
        self._native.retry()
        self._resolver.failures = Failures()
        self._knows_of_failure = self._has_told = self._has_cancelled = False

    def remove(self) -> None:
        """Frees a job that has ended, with its results. Its files stay."""
        if (state := self.report().state) == "running":
            raise Error(f"job {self.name} is running; wait for it, or cancel it")
        # A cancelled job does not settle while one of its partitions is down, which cancelling it again finds out.
        with contextlib.suppress(OutcomeUnknown):
            if state == "cancelled":
                self._native.cancel()
            self._await_end()
        # A value that another thread frees meanwhile could not be fetched.
        self._native.stop_releasing()
        self._resolver.fetch_large()
        self._is_being_removed = True
        self._native.remove()
        self._is_closed = self._is_removed = True
        self._in_use -= {job for job in list(self._in_use) if job.name == self.name}

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Closes the job, unless it is another's, and waits for its end.

        With `cancel_futures`, this program's tasks that have not begun are cancelled at once, and the job
        when the others have ended.

        If a task has not succeeded, and no future has shown that, it raises `TaskFailed` and keeps the job.
        """
        if self._is_removed:
            return
        try:
            spared = self._withdraw_all() if cancel_futures else None
            if spared is None and self._native.may_steer:
                self._close()
            if wait:
                return self._conclude(spared)
        except NotFound:
            # An earlier shutdown, on another thread, may have got to the end first.
            if self._is_being_removed:
                return
            raise
        conclude = self._conclude_quietly
        threading.Thread(target=conclude, args=(spared,), name="tablestack-shutdown", daemon=True).start()

    def __enter__(self) -> Job:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if self._in_use.are_inherited:
            return
        # The block's own exception must not be replaced.
        self._knows_of_failure |= exits.is_failure(error)
        if isinstance(error, KeyboardInterrupt):
            return self._leave(is_interrupted=True)
        try:
            self.shutdown()
        except KeyboardInterrupt:
            self._leave(is_interrupted=True)
            raise

    def _leave(self, is_interrupted: bool) -> None:
        """The program has no more use for the job."""
        self._disown()
        # An error here would hide the interruption.
        with contextlib.suppress(Error) if is_interrupted else contextlib.nullcontext():
            if self._is_named:
                self._hand_over()
                return
            if is_interrupted and not self._is_removed:
                self._has_told = True
                self.cancel()
            self.shutdown()

    def _withdraw_all(self) -> list[str]:
        """Returns the tasks that are left, of which some may have begun."""
        self._takes_tasks = False
        ids = self._resolver.submitted()
        self._resolver.withdraw(ids)
        return ids

    def _conclude(self, spared: list[str] | None, has_caller: bool = True) -> None:
        if spared is not None:
            self._resolver.await_ends(spared)
            self.cancel()
        self._hand_over()
        report = self._await_end()
        if self._is_ours and not self._has_told and (unseen := self._unseen_trouble(report)):
            # Without a caller to tell, the job stays with its client, whose `close` comes here again.
            if has_caller:
                self._keep_and_tell(*unseen)
            return
        self._disown()
        if not self._is_named and not self._is_removed:
            self.remove()

    def _conclude_quietly(self, spared: list[str] | None) -> None:
        with contextlib.suppress(Error):
            self._conclude(spared, has_caller=False)

    def _unseen_trouble(self, report: Report) -> tuple[str, str | None] | None:
        """What the program has not been shown, and the first task that has failed."""
        if report.state == "done":
            return None
        known = self._resolver.failures.known(self._knows_of_failure or self._has_cancelled)
        unseen = self._resolver.failures_beside(known)
        if failed := [id for id, state, *_ in unseen if state == "failed"]:
            return f"{len(failed)} of its tasks failed, and no future has shown that", failed[0]
        if report.state == "cancelled":
            if self._has_cancelled or report.tasks - report.done <= len(known):
                return None
            return "it was cancelled before its tasks had ended, and no future has shown that", None
        if unseen:
            id, state, error, *_ = unseen[0]
            return (
                f"{len(unseen)} of its tasks did not run to their end; task {id} was {state}: {error}",
                None,
            )
        return None

    def _keep_and_tell(self, trouble: str, failed: str | None) -> None:
        self._is_named = True
        self._native.stop_releasing()
        message, cause = f"job {self.name} is kept, since {trouble}", None
        if failed is not None and (ending := self._native.ending(failed)):
            cause = self._resolver.resolved(ending).exception()
            message += f"; task {failed} raised {cause!r}"
        self._disown()
        self._has_told = True
        if not self._knows_of_failure:
            raise TaskFailed(message) from cause
        logging.getLogger("tablestack").warning("%s", message)

    def _disown(self) -> None:
        self._in_use.discard(self)

    def _hand_over(self) -> None:
        """Leaves the job to the cluster, with all that this program has added."""
        if self._is_ours:
            self._close()
        elif self._takes_tasks and not self._is_closed:
            self._require_saved()

    def _require_saved(self) -> None:
        """Only a job that was cancelled may lack a task without an error, since it runs none anyway."""
        self._may_lack_tasks = True
        try:
            self.flush()
        except Error:
            # Whoever hears of it now need not hear of it again when the client closes.
            if not self._is_ours:
                self._disown()
            if self.report().state != "cancelled":
                raise
        self._may_lack_tasks = False

    def _save_if_unattended(self) -> None:
        """`with Pool()` kills its children, which are daemons, as soon as they have returned their results."""
        if not self._in_use.is_attended or multiprocessing.current_process().daemon:
            self.flush()

    def _open_caller(self) -> Caller:
        if self._is_closed or not self._takes_tasks:
            raise RuntimeError(f"cannot schedule new futures: job {self.name} takes no more tasks")
        self._in_use.add(self)
        return self._caller

    def _is_known_to_have(self, id: str) -> bool:
        try:
            return not self._is_new and self._native.has_task(id)
        except Unavailable:
            return False

    def _stem(self, fn: object) -> str:
        """Ids begin with this. The token keeps them apart from those of other programs."""
        return f"{getattr(fn, '__name__', 'task')[:32].strip('<>')}-{self._token}"

    def _new_id(self, stem: str, after: list[str]) -> str:
        """A task's first follower gets an id on that task's partition, so a chain runs or is skipped without crossing any."""
        id = made_up_id(stem, next(self._numbers))
        if after and (earlier := self._resolver.take_heirless(after)):
            return self._native.id_beside(id, earlier)
        return id

    def _task_of(self, item: object) -> str | None:
        """The task to wait for, which is a program's export if it has one."""
        if isinstance(item, Future):
            if item._job is not self._native:
                raise ValueError(f"task {item.id} is of another job; pass its result instead")
            id, is_known = item._id, item._was_submitted or item._was_spawned or item.done()
        elif isinstance(item, TaskId):
            id, is_known = item.id, item._was_spawned or self._is_new
        else:
            return None
        chosen = self._resolver.chosen
        if item._has_export or (chosen and export_id(id) in chosen):
            return export_id(id)
        if is_known or id in chosen:
            return id
        with contextlib.suppress(Unavailable):
            return export_id(id) if self._native.has_task(export_id(id)) else id
        return id
