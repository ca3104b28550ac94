"""A second task of an id is a repeat if it is the same call, and otherwise an error."""

import os
import subprocess
import sys

import pytest

import tablestack


def test_a_program_cannot_give_one_id_to_two_tasks(executor):
    def adder(step):
        return lambda number: number + step

    once, program = executor.options(id="once"), executor.options(id="program")
    first = once.submit(adder(1), 1)
    program.run(["true"])
    for function, argument in [(adder(1), 2), (adder(2), 1), (lambda number: number * 2, 1), (abs, 1)]:
        with pytest.raises(ValueError, match='different task with the id "once"'):
            once.submit(function, argument)
    with pytest.raises(ValueError, match="different task"):
        program.run(["false"])
    assert once.submit(adder(1), 1).result() == first.result() == 2
    assert program.run(["true"]).result() is None
    report = executor.wait()
    assert (report.state, report.tasks) == ("done", 2)


RESUBMITS = """
import dataclasses, sys, tablestack

@dataclasses.dataclass
class Sample:
    tags: set

def count(sample, loop, more):
    return len(sample.tags) + more

loop = []
loop.append(loop)
with tablestack.Client() as client:
    job = client.attach(sys.argv[1])
    more = job.submit(abs, 1)
    print(job.options(id="count").submit(count, Sample(set(sys.argv[2])), loop, more).result())
"""


def test_another_program_may_repeat_a_task_but_gets_no_result_of_a_different_one(cluster, name):
    def resubmit(tags, seed):
        command = [sys.executable, "-c", RESUBMITS, name, tags]
        return subprocess.run(
            command, env={**os.environ, "PYTHONHASHSEED": seed}, capture_output=True, text=True
        )

    job = cluster.executor(name)
    assert [resubmit("abcdef", seed).stdout for seed in "123"] == ["7\n"] * 3
    assert job.report().failed == 0
    other = resubmit("abc", "1")
    assert other.stdout == "" and 'different task with the id "count"' in other.stderr
    assert (job.wait().state, job.future("count").result()) == ("failed", 7)


@pytest.mark.parametrize(("numbers", "state", "failed"), [((1, 1), "done", 0), ((1, 2), "failed", 1)])
def test_two_functions_may_spawn_one_task_but_not_two_under_one_id(cluster, name, numbers, state, failed):
    def parent(number):
        tablestack.current_task().options(id="child").spawn(lambda: number)

    job = cluster.executor(name)
    for number in numbers:
        job.submit(parent, number)
    report = job.wait()
    assert (report.state, report.failed, report.done) == (state, failed, 3)
    if failed:
        errors = cluster.query(f"select error from tasks where job = '{name}' and state = 'failed'")
        assert 'different task with the id "child"' in errors["error"][0].as_py()
        job.retry()
        assert job.wait().state == "failed"
