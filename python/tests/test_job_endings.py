"""The end of `with` asks the job how it ended, whatever came before."""

import concurrent.futures
import os
import signal
import subprocess
import tracemalloc

import pytest
from helpers import has_stopped, program, until

import tablestack
from tablestack import current_task


def plan(gate):
    """Spawns `part`, which fails once it may run, and `sum`, which needs it."""

    def part():
        while not gate.exists():
            __import__("time").sleep(0.01)
        raise KeyError("part")

    def spawn():
        first = current_task().options(id="part").spawn(part)
        return first, current_task().options(id="sum").spawn(str, first)

    return spawn


def test_a_failure_after_an_outage_is_raised(tmp_path):
    with tablestack.LocalCluster(stores=1, interpreters=1, partitions=1) as cluster:
        (store,) = [node["pid"] for node in cluster.nodes() if node["role"] == "store"]
        client = tablestack.Client(cluster.access_file, timeout=5)
        with pytest.raises(tablestack.TaskFailed, match="part raised KeyError"), client.executor() as job:
            job.submit(plan(tmp_path / "gate")).result()
            os.kill(store, signal.SIGSTOP)
            try:
                until(lambda: has_stopped(store) and not job._resolver._is_following)
            finally:
                os.kill(store, signal.SIGCONT)
            (tmp_path / "gate").touch()
            cluster.attach(job.name).future("part").exception()
        assert cluster.attach(job.name).report().state == "failed"


@pytest.mark.parametrize("what", ["task", "job"])
def test_what_another_has_cancelled_is_raised(cluster, tmp_path, what):
    with pytest.raises(tablestack.TaskFailed, match="is kept"), cluster.executor() as job:
        first, _ = job.submit(plan(tmp_path / "never")).result()
        operator = cluster.attach(job.name)
        operator.log(first)
        operator.cancel_task(first) if what == "task" else operator.cancel()
    job.remove()


def test_what_the_program_has_cancelled_itself_is_not_raised(cluster, tmp_path):
    with cluster.executor() as job:
        job.submit(plan(tmp_path / "never")).result()
        job.cancel()
    with cluster.executor() as job:
        for task in job.submit(plan(tmp_path / "never")).result()[::-1]:
            assert job.cancel_task(task)
    with pytest.raises(tablestack.NotFound):
        cluster.attach(job.name)


def test_a_failure_after_a_retry_is_raised(cluster):
    with pytest.raises(tablestack.TaskFailed, match="ZeroDivisionError"), cluster.executor() as job:
        job.submit(divmod, 1, 0)
        assert job.wait().state == "failed"
        job.retry()
    job.remove()


def test_a_future_outlasts_a_retry_that_comes_before_its_ending_is_read(cluster, name):
    class Overtaken:
        """Its first follower reads only when the retry has taken the endings back, and so finds none."""

        def __getattr__(self, name):
            return getattr(job._native, name)

        def follow(self):
            return self

        def next(self):
            job._native.wait(None)
            cluster.files.pipe(name, b"late")
            cluster.attach(job.name).retry()
            job._resolver._job = job._native

    with cluster.executor() as job:
        job._resolver._job = Overtaken()
        future = job.options(reads=[f"/{name}"]).submit(lambda: current_task().read(f"/{name}"))
        job.close()
        assert future.result() == b"late"


def test_a_task_that_was_just_spawned_can_be_asked_for(executor):
    class Slow:
        """Stands for the job while the task is on its way from its parent's partition to its own."""

        misses = 0

        def __getattr__(self, name):
            return getattr(native, name)

        def log(self, *task):
            if (misses := self.misses) < 3:
                self.misses = misses + 1
                raise tablestack.NotFound
            return native.log(*task)

    child, native = executor.submit(lambda: current_task().spawn(print, "child")).result(), executor._native
    future = executor.future(child)
    future.result()
    for task in child, future:
        executor._native = Slow()
        assert executor.log(task).stdout == b"child\n"
    executor._native = native
    with pytest.raises(tablestack.NotFound):
        executor.log(tablestack.TaskId("never"))


@pytest.mark.parametrize("asker", ["log", "cancel_task", "submit", "task explain", "task log", "task cancel"])
def test_a_task_on_its_way_is_found_by_its_id_alone(cluster, name, asker):
    def spawn():
        gate = [tablestack.TaskId("never")]
        for number in range(3000):
            current_task().options(id=f"child/{number}", after=gate).spawn(len, bytes(3500))

    job, other = cluster.executor(name), cluster.attach(name)
    try:
        job.submit(spawn).result()
        for id in (f"child/{number}" for number in range(2999, 2995, -1)):
            if asker == "log":
                assert other.log(id) is None
            elif asker == "cancel_task":
                assert other.cancel_task(id)
            elif asker == "submit":
                with pytest.raises(ValueError, match="different task"):
                    other.options(id=id).submit(int)
            else:
                command = [cluster.program, *asker.split(), name, id]
                said = subprocess.run(command, capture_output=True, text=True)
                assert said.returncode == 0 or "has no log" in said.stderr, said.stderr
        with pytest.raises(tablestack.NotFound):
            other.log("child/3000")
    finally:
        job.cancel()


UNSEEN = {
    "dropped": lambda job: job.submit(divmod, 1, 0) and None,
    "kept": lambda job: job.submit(divmod, 1, 0),
    "awaited": lambda job: concurrent.futures.wait([job.submit(divmod, 1, 0)]),
    "map": lambda job: job.map(divmod, [1], [0]),
    "one of two": lambda job: [job.submit(divmod, 1, 0) for _ in range(2)][0].exception(),
    "program": lambda job: job.run(["false"]),
}


@pytest.mark.parametrize("case", UNSEEN)
def test_a_failure_that_nobody_has_looked_at_is_raised(cluster, case):
    with pytest.raises(tablestack.TaskFailed, match="1 of its tasks failed"), cluster.executor() as job:
        _kept = UNSEEN[case](job)
    job.remove()


SEEN = {
    "result": lambda job: job.submit(divmod, 1, 0).result(),
    "cause of a skip": lambda job: job.submit(str, job.submit(str, job.submit(divmod, 1, 0))).result(),
    "effect of a failure": lambda job: (job.submit(str, it := job.submit(divmod, 1, 0)), it.result()),
    "map": lambda job: list(job.map(divmod, [1] * 20, [0] * 20)),
}


@pytest.mark.parametrize("case", SEEN)
def test_a_failure_that_was_seen_is_not_raised_again(cluster, case):
    with cluster.executor() as job, pytest.raises((ZeroDivisionError, tablestack.TaskSkipped)):
        SEEN[case](job)
    with pytest.raises(tablestack.NotFound):
        cluster.attach(job.name)


@pytest.mark.parametrize(("reads", "code"), [("", 120), ("futures[0].result()", 1)])
def test_a_program_that_just_ends_fails_for_a_failure_that_it_has_not_seen(cluster, reads, code):
    source = f"""
        import tablestack
        executor = tablestack.Client().executor()
        futures = [executor.submit(divmod, 1, 0) for _ in range(2)]
        {reads}
    """
    with program(source) as process:
        assert "ZeroDivisionError" in process.communicate()[1] and process.returncode == code


def test_the_end_of_with_keeps_unread_results_out_of_memory(cluster):
    with cluster.executor() as job:
        parts = [job.submit(lambda n: bytes([n]) * 10_000_000, n) for n in range(30)]
        tracemalloc.start()
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 150_000_000
    for n in 29, 0, 7:
        assert parts[n].result() == bytes([n]) * 10_000_000
