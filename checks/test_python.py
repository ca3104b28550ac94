"""Executors that stay connected through the faults, and are excused no error."""

import concurrent.futures
import os
import random
import subprocess
import sys
import threading
import time

import fsspec
import pytest
import tablestack

from harness import faults, storm, until

SUBMITTER = """
import itertools, sys, tablestack
job = tablestack.Client().executor(sys.argv[1])
for n in itertools.count():
    job.options(id=str(n)).submit(pow, n, 2)
    if n % 50 == 49:
        job.flush()
        print(n + 1, flush=True)
"""


def test_a_named_job_outlives_its_program_with_no_gap(cluster):
    client = cluster.client()

    def submit_and_die(turn):
        program = cluster.spawn("-c", SUBMITTER, f"j{turn}", program=sys.executable, stdout=subprocess.PIPE)
        first = program.stdout.readline()
        time.sleep(random.uniform(0, 0.05))
        program.kill()
        flushed = int((first + program.stdout.read()).split()[-1])
        job = client.attach(f"j{turn}")
        job.close()
        results = sorted(future.result() for future in job.completed())
        assert len(results) >= flushed and results == [n * n for n in range(len(results))]

    storm(cluster, submit_and_die, least=5)


def test_futures_get_their_results_large_values_and_exceptions(cluster):
    client = cluster.client()

    def use(turn):
        with client.executor() as executor:
            large = executor.submit(lambda: random.Random(turn).randbytes(2 << 20))
            size, error = executor.submit(len, large), executor.submit(divmod, 1, 0)
            skipped = executor.submit(abs, error)
            assert list(executor.map(lambda n: n + turn, range(100))) == list(range(turn, turn + 100))
            assert size.result() == 2 << 20 and large.result() == random.Random(turn).randbytes(2 << 20)
            assert isinstance(error.exception(), ZeroDivisionError)
            assert isinstance(skipped.exception(), tablestack.TaskSkipped)
        time.sleep(0.2)

    storm(cluster, use, least=5)


def test_cancel_settles_all_futures_and_retry_gives_new_ones(cluster):
    client = cluster.client()

    def cancel(turn):
        job = client.executor(f"cancelled-{turn}")
        sleeper = job.submit(time.sleep, 3600)
        futures = [sleeper, *(job.submit(repr, sleeper) for _ in range(20))]
        job.flush()
        job.cancel()
        assert not concurrent.futures.wait(futures, 60).not_done
        assert all(future.cancelled() for future in futures)
        time.sleep(0.5)

    def retry(turn):
        job, path = client.executor(f"retried-{turn}"), f"/needed/{turn}"
        reader = job.options(id="reader", reads=[path]).submit(lambda: tablestack.current_task().read(path))
        assert job.wait().state == "failed"
        with pytest.raises(tablestack.TaskFailed):
            reader.result()
        client.files.pipe(path, b"now it is there")
        job.retry()
        assert job.future("reader").result() == b"now it is there"

    storm(cluster, cancel, retry, least=5)


def test_a_function_whose_input_is_replaced_runs_again(cluster):
    client = cluster.client()

    def add_one(path):
        task = tablestack.current_task()
        task.write(path, str(int(task.read(path)) + 1), replace=True)

    def count(turn):
        path = f"/counters/{turn}"
        client.files.pipe(path, b"0")
        with client.executor() as executor:
            list(executor.options(reads=[path]).map(add_one, [path] * 8))
        assert client.files.cat_file(path) == b"8"

    storm(cluster, count, least=5)


def test_an_outage_that_outlasts_the_timeout_drops_no_task(cluster):
    job, submitted = cluster.client(timeout=2).executor("patient"), 0

    def submit(count):
        nonlocal submitted
        for n in range(submitted, submitted := submitted + count):
            job.options(id=str(n)).submit(lambda n: tablestack.current_task().send("ran", str(n)), n)

    for spared in cluster.stores:
        one, other = (store for store in cluster.stores if store is not spared)
        submit(50)
        with one.paused(), other.paused():
            submit(50)
            with pytest.raises((tablestack.Unavailable, tablestack.OutcomeUnknown)):
                job.flush()
            submit(50)
        cluster.await_health()

    # The same executor, with no task submitted again.
    until(
        lambda: cluster.value("select count(*) from tasks where state = 'done'") == submitted, "all are done"
    )
    with cluster.client().mailbox("ran").receive(limit=1000) as step:
        assert sorted(int(letter.body) for letter in step.letters) == list(range(submitted))
    job.close()


def test_a_functions_threads_end_before_its_effects_are_saved(cluster):
    client = cluster.client()

    def leave_a_thread(path, raises):
        def write_late():
            time.sleep(0.3)
            task.write(path, "late")
            assert not raises

        task = tablestack.current_task()
        threading.Thread(target=write_late).start()

    def call(turn):
        with client.executor() as executor:
            sound, wrong = (executor.submit(leave_a_thread, f"/late/{turn}/{it}", it) for it in (False, True))
            assert sound.result() is None and client.files.cat_file(f"/late/{turn}/False") == b"late"
            assert wrong.exception() and not client.files.exists(f"/late/{turn}/True")

    storm(cluster, call, least=10)


def test_a_map_that_raises_withdraws_what_has_not_begun(cluster):
    """Each call either takes effect and is done, or does not and is skipped."""
    client = cluster.client()

    def call(folder, n):
        tablestack.current_task().write(f"{folder}/{n}", "")
        time.sleep(0.2)
        return 1 / n

    def withdraw(turn):
        client.files.makedirs(folder := f"/mapped/{turn}")
        with client.executor(f"map-{turn}") as executor, pytest.raises(ZeroDivisionError):
            list(executor.map(call, [folder] * 2000, range(2000)))
        [job] = cluster.rows(f"select tasks, done, failed, skipped from jobs where job = 'map-{turn}'")
        assert job["failed"] == 1 and job["skipped"] > 0 and job["done"] + job["skipped"] + 1 == job["tasks"]
        assert len(client.files.ls(folder)) == job["done"]

    storm(cluster, withdraw, least=3, faults=faults.FAILOVERS)


def test_functions_start_clean_and_lose_no_open_file(cluster):
    client, generator = cluster.client(120), random.Random(1)

    def function(path):
        found = os.listdir() + os.listdir(os.environ["TMPDIR"])
        open("litter", "w").close()
        fsspec.open(f"tablestack://{path}", "w").open().write(path)
        return found, random.random(), generator.random()

    def run(turn):
        paths = [f"/j{turn}/{n}" for n in range(12)]
        with client.executor() as executor:
            found, *draws = zip(*executor.map(function, paths))
        assert not any(found) and [len(set(it)) for it in draws] == [12, 12]
        assert client.files.cat(paths) == {path: path.encode() for path in paths}
        with pytest.raises(tablestack.TaskFailed), client.executor() as executor:
            executor.submit(lambda: tablestack.current_task().spawn(divmod, 1, 0)).result()

    storm(cluster, run, least=3)
