"""A program that is done with a job hears of every task that was not saved, and keeps every result."""

import subprocess
import sys
import textwrap
import threading

import pytest
from helpers import program

import tablestack

ENDS = {
    "close": lambda client, job: job.close(),
    "shutdown": lambda client, job: job.shutdown(),
    "wait": lambda client, job: job.wait(),
    "completed": lambda client, job: list(job.completed()),
    "client": lambda client, job: client.close(),
}


@pytest.mark.parametrize("end", ENDS)
def test_a_task_that_an_ended_job_has_refused_is_an_error(cluster, name, end):
    client, first = tablestack.Client(), cluster.executor(name)
    job = client.attach(name)
    # With the function saved, the next `submit` is one step, which its own refusal cannot overtake.
    job.submit(abs, 1).result()
    first.shutdown()
    job.submit(abs, 1)
    with pytest.raises(tablestack.Error, match="closed"):
        ENDS[end](client, job)
    job.remove()
    client.close()


def test_a_cancelled_job_closes_quietly(cluster, name):
    first = cluster.executor(name)
    with cluster.attach(name) as job:
        job.submit(abs, 1).result()
        first.cancel()
        job.submit(abs, 1)
    assert job.report().state == "cancelled"


def test_a_client_that_closes_saves_what_it_added_to_anothers_job(cluster, name):
    source = """
        import os, sys, tablestack
        client = tablestack.Client()
        client.attach(sys.argv[1]).map(len, [bytes(4000)] * 1000)
        client.close()
        os._exit(0)
    """
    job = cluster.executor(name)
    with program(source, name) as process:
        assert process.communicate() == ("", "")
    assert job.wait().done == 1000


def test_a_job_is_kept_if_a_large_result_cannot_be_fetched(cluster, monkeypatch):
    class Outage:
        def __enter__(self):
            raise tablestack.Unavailable

        def __exit__(self, *_):
            pass

    executor = cluster.executor()
    future = executor.submit(bytes, 100_000)
    assert future.exception() is None
    future._result._lock = Outage()
    with pytest.raises(tablestack.Unavailable):
        executor.shutdown()
    future._result._lock = threading.Lock()
    assert cluster.attach(executor.name).report().state == "done"
    executor.shutdown()
    assert future.result() == bytes(100_000)


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_program_that_just_ends_fails_if_a_task_was_refused(cluster, name, is_refused):
    source = f"""
        import tablestack
        job = tablestack.Client().attach({name!r})
        job.submit(abs, 1).result()
        if {is_refused}:
            tablestack.Client().attach({name!r}).shutdown()
        job.submit(abs, 2)
    """
    job = cluster.executor(name)
    with program(source) as process:
        assert ("closed" in process.communicate()[1], process.returncode) == (is_refused, 120 * is_refused)
    assert job.wait().done == 2 - is_refused


CHILDREN = """
    import multiprocessing, sys, threading, tablestack

    def add(name, is_late):
        if is_late:
            threading.main_thread().join()
        tablestack.Client().executor(name).map(len, [bytes(4000)] * 100)

    def add_in_a_thread(name):
        threading.Thread(target=add, args=(name, True)).start()

    def add_too_late(name):
        job = tablestack.Client().attach(name)
        job.submit(abs, 1).result()
        tablestack.Client().attach(name).shutdown()
        job.submit(abs, 2)

    if __name__ == "__main__":
        start, name = multiprocessing.get_context(sys.argv[1]), sys.argv[2]
        work = [(add, f"{name}-0", False), (add_in_a_thread, f"{name}-1"), (add_too_late, name)]
        for target, *args in work:
            child = start.Process(target=target, args=args)
            child.start()
            child.join()
            print(child.exitcode)
"""


@pytest.mark.parametrize("start", ["fork", "forkserver", "spawn"])
def test_a_child_of_multiprocessing_ends_as_a_program_does(cluster, name, tmp_path, start):
    (script := tmp_path / "children.py").write_text(textwrap.dedent(CHILDREN))
    with cluster.executor(name):
        ended = subprocess.run([sys.executable, script, start, name], capture_output=True, text=True)
    assert ended.stdout.split() == ["0", "0", "120"], ended.stderr
    assert [cluster.attach(f"{name}-{child}").wait().done for child in range(2)] == [100, 100]


@pytest.mark.parametrize("add", ["job.submit(len, bytes(4000))", "job.map(len, [bytes(4000)])"])
def test_a_task_that_is_added_after_its_client_has_closed_is_saved(cluster, name, add):
    source = f"""
        import atexit, os, tablestack

        @atexit.register
        def last_words():
            for _ in range(20):
                {add}
            os._exit(0)

        job = tablestack.Client().attach({name!r})
    """
    job = cluster.executor(name)
    with program(source) as process:
        assert process.communicate() == ("", "")
    assert job.wait().done == 20


def test_a_shutdown_does_not_wait_for_a_call_that_a_map_could_not_send(cluster):
    executor = cluster.executor()
    with pytest.raises(TypeError, match="pickle"):
        executor.map(str, [1, threading.Lock()])
    executor.shutdown(cancel_futures=True)


def test_a_shutdown_that_another_overtakes_ends_quietly(cluster, monkeypatch):
    def overtaken(spared):
        monkeypatch.undo()
        executor.shutdown()
        executor._conclude(spared)

    with cluster.executor() as executor:
        future = executor.submit(bytes, 100_000)
        monkeypatch.setattr(executor, "_conclude", overtaken)
    assert future.result() == bytes(100_000)


def test_what_the_child_of_a_pool_submits_is_saved_before_the_pool_kills_it(cluster, name):
    source = """
        import multiprocessing, sys, tablestack

        def add(name):
            job = tablestack.Client().attach(name)
            for _ in range(20):
                job.submit(len, bytes(4000))

        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply(add, sys.argv[1:])
    """
    with cluster.executor(name) as job, program(source, name) as process:
        assert process.wait() == 0
    assert job.report().done == 20
