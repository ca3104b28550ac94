"""Logs of functions that still run or ran before, and cancelling one task."""

import concurrent.futures
import time

import pytest
from helpers import until

import tablestack


def test_a_running_function_has_a_log_and_can_be_cancelled_alone(executor):
    def stuck():
        print("waiting")
        time.sleep(3600)

    future = executor.submit(stuck)
    dependant = executor.submit(str, future)
    until(lambda: executor.log(future) == (None, b"waiting\n", b""))
    assert executor.cancel_task(future)
    with pytest.raises(concurrent.futures.CancelledError):
        future.result()
    with pytest.raises(tablestack.TaskSkipped):
        dependant.result()
    other = executor.submit(print, "other")
    assert other.result() is None and not executor.cancel_task(other)
    assert [executor.log(it).stdout for it in (future, other)] == [b"waiting\n", b"other\n"]


def test_a_task_can_be_cancelled_as_soon_as_it_is_submitted(executor):
    with executor:
        futures = [executor.submit(time.sleep, 3600) for _ in range(30)]
        assert all(executor.cancel_task(future) for future in reversed(futures))
    assert all(future.cancelled() for future in futures)


def test_each_attempt_has_its_own_log(executor, tmp_path):
    def flaky():
        is_first = not (tmp_path / "tried").exists()
        (tmp_path / "tried").touch()
        print("first" if is_first else "second")
        assert not is_first

    future = executor.options(retries=1).submit(flaky)
    future.result()
    assert executor.log(future, attempt=1)[:2] == (1, b"first\n")
    assert executor.log(future) == executor.log(future, attempt=2) == (0, b"second\n", b"")
