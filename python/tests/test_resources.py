"""Functions and programs that ask for memory, GPUs and labels."""

import os
import time

import pytest

import tablestack


@pytest.fixture(scope="module")
def cluster():
    with tablestack.LocalCluster(
        interpreters=4, memory_mb=2000, resources={"gpu": 2}, labels=["fast"]
    ) as cluster:
        yield cluster


def hog(megabytes, enough):
    held = b"x" * (megabytes << 20)
    time.sleep(600 * (int(os.environ.get("TABLESTACK_MEMORY_MB", enough)) < enough))
    return len(held) >> 20


def attempts(cluster, job, columns):
    table = cluster.query(f"select {columns} from attempts where job = '{job.name}' order by finished_at")
    return list(zip(*(column.to_pylist() for column in table.columns)))


def test_a_function_that_passes_its_memory_is_killed_and_may_get_more(cluster, executor):
    with pytest.raises(tablestack.TaskFailed, match="passing its 100 MB of memory"):
        executor.options(memory_mb=100).submit(hog, 150, 400).result()
    assert executor.options(memory_mb=100, max_memory_mb=900).submit(hog, 250, 400).result() == 250
    rows = attempts(cluster, executor, "outcome, memory_mb, peak_memory_bytes > 100e6")
    assert rows == [("failed", 100, True), ("failed", 100, True), ("failed", 200, True), ("done", 400, True)]


def test_a_function_does_not_fail_for_the_memory_that_earlier_ones_have_left(executor):
    def leak():
        os.leaked = [*getattr(os, "leaked", []), b"x" * (80 << 20)]
        time.sleep(600 * (len(os.leaked) > 1))
        return True

    assert all(executor.options(memory_mb=150).submit(leak).result() for _ in range(3))


def test_each_function_has_its_own_peak(cluster, executor):
    for megabytes in (0, 200, 0):
        executor.submit(hog, megabytes, 0).result()
    rows = attempts(cluster, executor, "peak_memory_bytes > 200e6, cpu_ms is not null")
    assert rows == [(False, True), (True, True), (False, True)]


def test_each_task_has_its_own_gpus_and_no_interpreter_keeps_one(executor, tmp_path):
    def use(_):
        gpu = os.environ["CUDA_VISIBLE_DEVICES"]
        (tmp_path / gpu).mkdir()
        time.sleep(0.05)
        (tmp_path / gpu).rmdir()
        return gpu, os.getpid()

    gpus, processes = zip(*executor.options(resources={"gpu": 1}, labels=["fast"]).map(use, range(8)))
    assert len(set(gpus)) <= 2
    assert len(set(processes)) == 8
    assert executor.submit(os.getenv, "CUDA_VISIBLE_DEVICES").result() == ""


def test_bad_needs_are_refused_and_a_task_that_fits_no_worker_says_so(executor, caplog):
    for needs in ({"resources": {"gpus": 1}}, {"resources": {"fpga": 1}}, {"memory_mb": "4G"}):
        with pytest.raises(ValueError, match=next(iter(needs))):
            executor.options(**needs).submit(int)
    executor.options(resources={"gpu": 3}).submit(int)
    assert "it needs gpu=3, and no worker has more than 2" in caplog.text
    executor.shutdown(cancel_futures=True)
