"""A backend for joblib, and so for scikit-learn's `n_jobs`. Importing this module registers it.

with joblib.parallel_config(backend="tablestack", client=cluster):
    search.fit(samples, classes)
"""

from __future__ import annotations

import operator
import threading
from collections.abc import Callable
from typing import Any

import joblib
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from . import memory_maps
from .client import Client
from .futures import Future
from .job import Job


class Backend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    """Runs each call of a `Parallel` as one job. `options` are those of `Job.options`."""

    supports_retrieve_callback = True
    default_n_jobs = -1

    def __init__(
        self, client: Client | None = None, nesting_level: int | None = None, **options: Any
    ) -> None:
        super().__init__(nesting_level=nesting_level)
        if "id" in options:
            raise ValueError("joblib's tasks cannot all have one id")
        self._client, self._options = client or Client(), options
        self._job: Job | None = None
        # Several `Parallel`s that return generators can use one backend at once.
        self._calls, self._lock = 0, threading.Lock()

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        """A negative number counts back from all slots. With 1, joblib would make the calls itself."""
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 in Parallel has no meaning")
        if n_jobs is not None and n_jobs > 0:
            return n_jobs
        [(_, _, [slots])] = self._client._connection.query(
            "select sum(slots) from workers where state = 'active'"
        )
        return max(2, int(slots or 0) + 1 + (n_jobs or -1))

    def start_call(self) -> None:
        with self._lock:
            self._job = self._job or self._client.executor()
            self._job._caller.by_reference = memory_maps.by_name
            self._calls += 1

    def submit(self, func: Callable[[], Any], callback: Any = None) -> Future[Any]:
        """joblib also calls this from a future's callback, where an exception would be lost."""
        assert self._job
        try:
            # The batch holds the calls' arguments, so it must travel as one.
            future = self._job.options(**self._options).submit(operator.methodcaller("__call__"), func)
        except Exception as error:
            future = Future("", self._job._native)
            future.set_exception(error)
        if callback:
            future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, out: Future[Any]) -> Any:
        return out.result()

    def stop_call(self) -> None:
        """Calls are left only after an error, and nobody wants their results."""
        with self._lock:
            self._calls -= 1
            if self._calls or not (job := self._job):
                return
            self._job = None
        if job._resolver.submitted():
            job.cancel()
        # joblib raises the first failure, and looks at no other.
        job._knows_of_failure = True
        job.shutdown(wait=False)
        self.reset_batch_stats()


joblib.register_parallel_backend("tablestack", Backend)
