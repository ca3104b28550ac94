"""An id's second use is an error, unless the executor resumes its job."""

import os
import subprocess
import sys
import threading

import pytest
from helpers import until

import tablestack
from tablestack import current_task

TAKEN = 'different task with the id "it"'


def overlooking_others(cluster, name):
    """An executor whose question about an id is answered before the id's first task has arrived."""
    job = cluster.attach(name)
    job._is_new = True
    return job


def test_an_executor_uses_an_id_once(executor):
    once = executor.options(id="it")
    first = once.submit(abs, 1)
    for second in lambda: once.submit(abs, 1), lambda: once.submit(abs, 2), lambda: once.run(["true"]):
        with pytest.raises(ValueError, match=TAKEN):
            second()
    assert first.result() == executor.future("it").result() == 1
    report = executor.wait()
    assert (report.state, report.tasks) == ("done", 1)


def test_a_submit_that_raised_has_not_used_its_id(executor):
    once = executor.options(id="it")
    with pytest.raises(TypeError):
        once.submit(abs, threading.Lock())
    with pytest.raises(ValueError, match="no worker"):
        executor.options(id="it", resources={"unheard-of": 1}).submit(abs, 1)
    assert once.submit(abs, -2).result() == 2


def test_of_two_threads_that_pickle_calls_for_one_id_one_is_refused(executor):
    both, outcomes = threading.Barrier(2), {}

    class Slow(int):
        def __reduce__(self):
            both.wait()
            return int, (int(self),)

    def submit(number):
        try:
            outcomes[number] = executor.options(id="it").submit(abs, Slow(number)).result()
        except ValueError:
            outcomes[number] = None

    threads = [threading.Thread(target=submit, args=[number]) for number in (1, 2)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    assert outcomes in ({1: 1, 2: None}, {1: None, 2: 2})


@pytest.mark.parametrize("first_resumes", [False, True])
def test_another_program_is_refused_at_once_and_harms_nothing(cluster, name, first_resumes):
    job = cluster.executor(name, resume=first_resumes)
    assert job.options(id="it").submit(abs, 1).result() == 1
    assert job.options(id="program").run(["true"]).result() is None
    other = cluster.attach(name)
    with pytest.raises(ValueError, match=TAKEN):
        other.options(id="it").submit(abs, 1)
    with pytest.raises(ValueError, match="resume=True"):
        other.options(id="program").run(["true"])
    assert other.options(id="new").submit(abs, other.future("it")).result() == 1
    assert job.wait().state == "done"


def test_an_id_that_is_only_waited_for_is_free(cluster, name):
    job = cluster.executor(name)
    waiting = job.submit(str, tablestack.TaskId("it"))
    job.flush()
    # Its question about the id has arrived once later ones have been answered, on every partition.
    assert list(job.map(abs, [job.submit(abs, 0)] * 50)) == [0] * 50
    assert cluster.attach(name).options(id="it").submit(abs, -3).result() == 3
    assert waiting.result() == "3"


def test_the_stores_refuse_a_second_use_that_the_program_could_not_see(cluster, name):
    job = cluster.executor(name)
    assert job.options(id="it").submit(abs, 1).result() == 1
    second = overlooking_others(cluster, name)
    assert TAKEN in str(second.options(id="it").submit(abs, 1).exception())
    second.flush()
    assert (job.wait().state, job.future("it").result()) == ("failed", 1)


@pytest.mark.parametrize("spawns", [False, True])
def test_the_stores_refuse_an_id_that_a_resuming_executor_has_used(cluster, name, spawns):
    job = cluster.executor(name)
    assert cluster.attach(name, resume=True).options(id="it").submit(abs, 1).result() == 1
    if spawns:
        job.submit(lambda: current_task().options(id="it").spawn(abs, 2)).result()
    else:
        assert TAKEN in str(job.options(id="it").submit(abs, 2).exception())
    assert job.wait().state == "failed"
    assert cluster.attach(name).future("it").result() == 1


def test_a_lookup_while_a_call_is_pickled_gives_that_call_no_old_result(cluster, name):
    assert cluster.executor(name).options(id="it").submit(abs, 1).result() == 1
    second = overlooking_others(cluster, name)

    class Two:
        def __reduce__(self):
            assert second.future("it").result() == 1
            return int, (2,)

    assert TAKEN in str(second.options(id="it").submit(abs, Two()).exception())
    second.flush()


def test_a_lookup_just_before_a_call_is_sent_gives_that_call_no_old_result(cluster, name, monkeypatch):
    assert cluster.executor(name).options(id="it").submit(abs, 1).result() == 1
    second = overlooking_others(cluster, name)
    expect = second._resolver.expect

    def expect_and_look(id, waiter):
        monkeypatch.undo()
        waiter = expect(id, waiter)
        second.future(id).exception()
        return waiter

    monkeypatch.setattr(second._resolver, "expect", expect_and_look)
    assert TAKEN in str(second.options(id="it").submit(abs, 2).exception())
    second.flush()


def test_a_follower_that_runs_ahead_finds_its_first_waiter(cluster, name, monkeypatch):
    assert cluster.executor(name).options(id="it").submit(abs, 1).result() == 1
    resolver, start = cluster.attach(name)._resolver, threading.Thread.start
    resolve, has_passed = resolver._resolve, threading.Event()
    monkeypatch.setattr(resolver, "_resolve", lambda *told: (resolve(*told), has_passed.set()))
    monkeypatch.setattr(threading.Thread, "start", lambda thread: (start(thread), has_passed.wait()))
    future = resolver.expect("it", tablestack.Future("it", resolver._job))
    assert future.done() and future.result() == 1


def test_a_batch_that_is_sent_again_is_no_second_use(executor):
    options = executor.options(id="it")
    first = options.submit(abs, 1)
    caller, chosen = executor._caller, options._options
    executor._native.add("it", *caller.call(abs, (1,), {}, chosen), caller.needs(chosen))
    report = executor.wait()
    assert (first.result(), report.state, report.tasks) == (1, "done", 1)


SWEEP = """
import os, sys, tablestack
name, factor, items, ending = sys.argv[1:]
job = tablestack.Client().executor(name, resume=True)
futures = [
    job.options(id=f"item/{n}").submit(lambda n, _: n * int(factor), n, set("abcdef"))
    for n in range(1, int(items) + 1)
]
print([future.result() for future in futures], flush=True)
os._exit(0) if ending == "dies" else job.shutdown()
"""


def test_a_script_that_resumes_runs_only_what_its_job_lacks(cluster, name):
    def sweep(factor, items, ending):
        command = [sys.executable, "-c", SWEEP, name, factor, items, ending]
        env = {**os.environ, "PYTHONHASHSEED": factor}
        return subprocess.run(command, env=env, capture_output=True, text=True)

    assert sweep("10", "2", "dies").stdout == "[10, 20]\n"
    for factor in "100", "1000":
        ended = sweep(factor, "3", "ends")
        assert (ended.stdout, ended.returncode) == ("[10, 20, 300]\n", 0), ended.stderr
    more = sweep("1", "4", "ends")
    assert more.stdout == "" and more.returncode != 0
    report = cluster.attach(name).wait()
    assert (report.state, report.tasks) == ("done", 3)
    with pytest.raises(tablestack.JobExists):
        cluster.executor(name)


def test_a_program_that_resumes_takes_a_task_that_it_could_not_see(cluster, name):
    job = cluster.executor(name)
    assert job.options(id="it").submit(abs, 1).result() == 1
    second = cluster.attach(name, resume=True)
    second._is_new = True
    assert [second.options(id="it").submit(abs, number).result() for number in (2, 3)] == [1, 1]
    second.flush()
    assert job.wait().state == "done"


@pytest.mark.parametrize(("resume", "state", "failed"), [(True, "done", 0), (False, "failed", 1)])
def test_two_functions_spawn_one_id_only_in_a_job_that_is_resumed(cluster, name, resume, state, failed):
    def parent():
        current_task().options(id="it").spawn(int)

    job = cluster.executor(name, resume=resume)
    for _ in range(2):
        job.submit(lambda: current_task().spawn(parent))
    report = job.wait()
    assert (report.state, report.failed, report.done) == (state, failed, 5)
    if failed:
        errors = cluster.query(f"select error from tasks where job = '{name}' and state = 'failed'")
        assert TAKEN in errors["error"][0].as_py()
        job.retry()
        assert job.wait().state == "failed"


def test_a_function_cannot_spawn_one_id_twice(executor):
    def parent():
        for _ in range(2):
            current_task().options(id="it").run(["true"])

    with pytest.raises(ValueError, match=TAKEN):
        executor.submit(parent).result()


def test_an_attempt_that_failed_has_used_no_id(executor):
    def parent():
        task = current_task()
        child = task.options(id="it").spawn(abs, task.attempt)
        assert task.attempt == 3
        return child

    assert executor.future(executor.options(retries=2).submit(parent).result()).result() == 3
    assert executor.wait().state == "done"


def test_a_program_that_is_killed_keeps_what_it_has_flushed_and_resumes_the_rest(cluster, name):
    source = f"""
import os, tablestack
job = tablestack.Client().executor({name!r})
for n in range(200):
    job.options(id=str(n)).submit(lambda n: ("first", n), n)
    n == 49 and job.flush()
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", source], check=True)
    until(lambda: cluster.attach(name).report().tasks >= 50)
    with cluster.executor(name, resume=True) as job:
        futures = [job.options(id=str(n)).submit(lambda n: ("second", n), n) for n in range(200)]
        runs, numbers = zip(*(future.result() for future in futures))
    assert numbers == tuple(range(200)) and set(runs[:50]) == {"first"}
