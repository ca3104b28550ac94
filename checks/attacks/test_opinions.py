"""The wait for a second opinion must end for a wrong task, and must not for a sound one."""

import os
import shutil
import time

import pytest

from harness import until

WELL_PAST_PATIENCE = 16


def program(id, *argv, **fields):
    return {"id": id, "exec": {"argv": list(argv)}, **fields}


def submit(cluster, name, tasks):
    cluster.run("submit", cluster.job_file(name, tasks), "--name", name)


def count(cluster, condition):
    return cluster.value(f"select count(*) from tasks where {condition}")


def add_sound_worker(cluster, slots=1):
    """Only it has the program `tool`."""
    tool = cluster.folder / "tools" / "tool"
    tool.parent.mkdir()
    shutil.copy(shutil.which("sleep"), tool)
    cluster.add_worker(f"--slots={slots}", env={"PATH": f"{tool.parent}:{os.environ['PATH']}"})


def occupy(cluster):
    """Gives the only worker a task that outlasts the attack."""
    submit(cluster, "busy", [program("busy", "sleep", "3600")])
    until(lambda: count(cluster, "job = 'busy' and state = 'running'"), "the worker is busy")


@pytest.mark.parametrize(("jobs", "tasks", "priorities"), [(1, 300, 1), (150, 1, 1), (1, 150, 150)])
def test_a_crowd_of_wrong_tasks_fails_while_the_other_worker_is_busy(unstarted, jobs, tasks, priorities):
    """There are more jobs than one inquiry names, or more searches than one entry looks at."""
    cluster = unstarted.start(workers=1, slots=1, partitions=2)
    occupy(cluster)
    cluster.add_worker("--slots=8")
    wrong = [program(f"t{n}", "no-such-program", priority=n % priorities - 75) for n in range(tasks)]
    for job in range(jobs):
        submit(cluster, f"wrong-{job}", wrong)
    until(lambda: count(cluster, "state = 'failed'") == jobs * tasks, "all have failed")


def test_a_wrong_task_fails_though_its_leader_changes_more_often_than_it_waits(unstarted):
    cluster = unstarted.start(workers=1, slots=1)
    occupy(cluster)
    cluster.add_worker("--slots=1")
    submit(cluster, "wrong", [program("wrong", "no-such-program", retries=1)])
    partition = cluster.value("select partition_id from tasks where job = 'wrong'")

    def has_failed_after_a_failover():
        leader = cluster.leader_of(partition)
        leader.kill()
        leader.start()
        cluster.await_health()
        time.sleep(2)
        return count(cluster, "state = 'failed'")

    until(has_failed_after_a_failover, "it has failed")


def test_a_sound_task_waits_through_failovers_while_its_job_runs_on_another_partition(unstarted):
    cluster = unstarted.start(workers=0)
    add_sound_worker(cluster)
    gate = cluster.folder / "gate"
    wait = f"until [ -e {gate} ]; do tool 0.1 || exit 127; done"
    # Whichever of them begins first keeps the sound worker busy, and is all the evidence that there is.
    submit(
        cluster, "sound", [program(f"t{n}", "sh", "-c", wait + "; tool 0", group=f"g{n}") for n in range(8)]
    )
    until(lambda: count(cluster, "state = 'running'"), "the sound worker is busy")
    cluster.add_worker("--slots=1")
    for store in cluster.stores:
        time.sleep(WELL_PAST_PATIENCE / 3)
        store.kill()
        store.start()
        cluster.await_health()
    time.sleep(WELL_PAST_PATIENCE / 2)
    assert count(cluster, "state = 'ready' and attempts > 0") > 0
    gate.touch()
    cluster.run("job", "wait", "sound")


@pytest.mark.parametrize("priority", [0, 1])
def test_a_sound_task_is_not_blamed_while_slots_come_free_for_another_job(unstarted, priority):
    """The sound worker frees a slot twice a second. The broken one is too narrow for that job."""
    cluster = unstarted.start(workers=0, partitions=1)
    add_sound_worker(cluster, slots=2)
    steps = range(2 * WELL_PAST_PATIENCE)
    submit(cluster, "other", [program(f"t{n}", "sleep", "0.5", slots=2, priority=priority) for n in steps])
    until(lambda: count(cluster, "state = 'running'"), "the sound worker is busy")
    cluster.add_worker("--slots=1")
    until(lambda: cluster.value("select count(*) from workers") == 2, "both have come")
    cluster.run("exec", "--", "tool", "0")


@pytest.mark.parametrize("crashes", [False, True])
def test_a_function_whose_folder_goes_runs_elsewhere(unstarted, crashes):
    cluster = unstarted.start(workers=1)
    begun, gate = cluster.folder / "begun", cluster.folder / "gate"

    def function():
        folder = os.getcwd()
        begun.touch()
        while not gate.exists():
            time.sleep(0.05)
        if crashes and not os.path.exists(folder):
            os._exit(1)
        return os.listdir(folder)

    with cluster.client().executor() as executor:
        future = executor.submit(function)
        until(begun.exists, "it runs on the first worker")
        cluster.add_worker()
        until(lambda: cluster.value("select count(distinct node) from workers") == 2, "there is a second")
        cluster.workers[0].data.rename(cluster.folder / "unmounted")
        gate.touch()
        assert future.result(60) == []
