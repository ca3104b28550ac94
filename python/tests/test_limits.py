"""Functions that do far more than fits in one call."""

import subprocess

import pytest
from helpers import scalar

import tablestack
from tablestack import current_task
from tablestack.local import find_program


def test_every_child_of_a_wide_fan_out_runs_and_one_task_can_gather_them_all(cluster, name):
    def fan_out(count):
        task = current_task()
        children = [task.spawn(len, f"{number:04000}") for number in range(count)]
        task.spawn(lambda *sizes: current_task().write(f"/{name}", str(sum(sizes))), *children)

    with cluster.executor(name) as job:
        job.submit(fan_out, 10_000)
    assert (job.report().state, job.report().done) == ("done", 10_002)
    assert cluster.files.cat(f"/{name}") == b"40000000"


def send_for_ever():
    while True:
        current_task().send("progress", b"x" * 500)


def test_a_function_that_sends_for_ever_fails_alone(tmp_path):
    for command in ["up", "--workers=1", "--partitions=4", "--memory-limit=400M"], ["down"]:
        subprocess.run([find_program(), *command, f"--dir={tmp_path}"], check=True)
    with tablestack.LocalCluster(tmp_path, interpreters=2) as cluster, cluster.executor() as job:
        runaway, modest = job.submit(send_for_ever), job.submit(abs, -1)
        with pytest.raises(tablestack.TaskFailed, match="--memory-limit"):
            runaway.result()
        assert modest.result() == 1
        assert scalar(cluster, "select count(*) from messages") == 0
