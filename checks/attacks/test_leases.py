"""Workers that die, hang or are broken, and programs that get in their worker's way."""

import contextlib
import os
import shutil
import signal
import time

import psutil
import pytest

from harness import FAILED, until

REASSIGNED_WITHIN = 10


class Beats:
    """One endless program, each attempt of which writes the time to a file of its own."""

    def __init__(self, cluster):
        self.folder = cluster.folder
        loop = f"while :; do date +%s.%N >> {self.folder}/beats-$TABLESTACK_ATTEMPT; sleep 0.02; done"
        cluster.run("exec", "--no-wait", "--", "sh", "-c", loop)
        until(lambda: self.of(1), "the first attempt runs")
        self.spare = cluster.add_worker()
        until(lambda: cluster.value("select count(*) from workers") == 2, "the second worker has come")

    def of(self, attempt):
        path = self.folder / f"beats-{attempt}"
        return [float(line) for line in path.read_text().split()] if path.exists() else []


@pytest.mark.parametrize(("paused", "awake"), [(0.5, 0.05), (0.8, 0.1), (0.2, 0.02)])
def test_a_dead_workers_task_runs_again_in_time_while_its_leader_stutters(unstarted, paused, awake):
    cluster = unstarted.start(workers=1)
    beats = Beats(cluster)
    leader = cluster.leader_of(cluster.value("select partition_id from tasks"))
    cluster.workers[0].kill()
    died = time.time()
    while not beats.of(2):
        assert time.time() - died < 2 * REASSIGNED_WITHIN
        with leader.stalled():
            time.sleep(paused)
        time.sleep(awake)
    assert beats.of(2)[0] - died < REASSIGNED_WITHIN


@pytest.mark.parametrize("paused", [1.3, 2])
def test_a_dead_workers_task_runs_again_in_time_while_one_store_after_another_stalls(unstarted, paused):
    """Two stores are awake at every moment, so the partition always has a majority."""
    cluster = unstarted.start(workers=1)
    beats, partition = Beats(cluster), cluster.value("select partition_id from tasks")
    cluster.workers[0].kill()
    died = time.time()
    while not beats.of(2):
        assert time.time() - died < 2 * REASSIGNED_WITHIN
        with cluster.leader_of(partition).stalled():
            time.sleep(paused)
    assert beats.of(2)[0] - died < REASSIGNED_WITHIN


@pytest.mark.parametrize(("stalls", "each"), [(1, 9), (4, 2), (10, 0.7)])
def test_no_task_is_rerun_when_all_stores_stall_for_less_than_ten_seconds(cluster, stalls, each):
    """What makes a dead worker's lease run out through pauses must not end a living one's."""
    file = cluster.job_file("sleepers", [{"id": f"t{n}", "sim": {"sleep_ms": 15_000}} for n in range(16)])
    cluster.run("submit", file, "--name=sleepers")
    until(lambda: cluster.value("select count(*) from leases") == 16, "all run")
    one, two, three = cluster.stores
    for _ in range(stalls):
        with one.stalled(), two.stalled(), three.stalled():
            time.sleep(each)
        time.sleep(0.1)
    cluster.run("job", "wait", "sleepers")
    cluster.run("verify", file, "--name=sleepers")


def test_a_task_keeps_its_lease_when_all_workers_are_cut_from_its_leader(unstarted):
    cluster = unstarted.start(workers=1, cuttable=True, partitions=1)
    beats = Beats(cluster)
    with cluster.network.cut(cluster.workers, [cluster.leader_of(1)]):
        time.sleep(REASSIGNED_WITHIN)
        cluster.run("exec", "--", "true", patience=30)
    healed = time.time()
    time.sleep(2 * REASSIGNED_WITHIN)
    assert beats.of(1)[-1] > healed + REASSIGNED_WITHIN and not beats.of(2)


@pytest.mark.parametrize("seconds", [0, 2, 4, 4.5])
def test_a_program_ends_before_its_next_attempt_though_its_worker_is_cut_off_and_then_paused(
    unstarted, seconds
):
    cluster = unstarted.start(workers=1, cuttable=True, partitions=1)
    beats = Beats(cluster)
    with cluster.network.cut(cluster.workers[:1], cluster.stores):
        cut = time.time()
        time.sleep(seconds)
        with cluster.workers[0].paused():
            until(lambda: len(beats.of(2)) > 20, "the second attempt runs")
    assert beats.of(1)[-1] < beats.of(2)[0] < cut + REASSIGNED_WITHIN


@pytest.mark.parametrize("fault", ["no program", "no scratch folder"])
def test_a_broken_worker_fails_no_task(unstarted, fault):
    cluster, tool = unstarted.start(workers=0), unstarted.folder / "tools" / "tool"
    tool.parent.mkdir()
    shutil.copy(shutil.which("sleep"), tool)
    has_tool = {"PATH": f"{tool.parent}:{os.environ['PATH']}"}
    for _ in range(3):
        cluster.add_worker("--slots=4", env=has_tool)
    broken = cluster.add_worker("--slots=4", env={} if fault == "no program" else has_tool)
    until(lambda: cluster.value("select count(*) from workers") == 4, "all workers have come")
    if fault == "no scratch folder":
        shutil.rmtree(broken.data)
    cluster.run("exec", "--array=1-200", "--", "tool", "0.2")
    cluster.run("exec", "--array=1-200", "--retries=3", "--", "sh", "-c", "tool 0.2")


WRONG_TASKS = {
    "no such program anywhere": {"argv": ["no-such-program"]},
    "too long a command": {"argv": ["true", "x" * 200_000]},
    "exits with 127": {"argv": ["sh", "-c", "no-such-program"]},
    "kills its keeper": {"argv": ["sh", "-c", "kill -9 $PPID"]},
    "removes its folder": {"argv": ["sh", "-c", "rm -r $PWD"], "outputs": {"out": "/out"}},
    "too long a name": {"argv": ["true"], "inputs": {"x" * 300: "/input"}},
}


@pytest.mark.parametrize("wrong", WRONG_TASKS)
def test_tasks_that_are_wrong_fail_and_take_no_worker_with_them(cluster, wrong):
    cluster.run("fs", "put", "-", "/input", input="input")
    tasks = [{"id": f"t{n}", "exec": WRONG_TASKS[wrong]} for n in range(100)]
    assert cluster.run("run", cluster.job_file("wrong", tasks), check=False, patience=60).returncode != 0
    cluster.run("exec", "--name=sound", "--array=1-200", "--", "sleep", "0.2", patience=60)
    assert cluster.value("select count(distinct worker) from tasks where job = 'sound'") == 2


def test_a_wrong_task_does_not_wait_for_a_busy_workers_opinion(unstarted):
    cluster = unstarted.start(workers=2, slots=1)
    cluster.run("exec", "--no-wait", "--", "sleep", "3600")
    until(lambda: cluster.value("select count(*) from leases") == 1, "one worker is busy")
    until(lambda: cluster.value("select count(*) from workers") == 2, "both have come")
    assert cluster.run("exec", "--", "no-such-program", check=False, patience=60).returncode == FAILED


def test_a_program_that_stops_its_keeper_still_ends(cluster):
    mark = cluster.folder / "pid"
    script = f"echo $$ > {mark}; kill -STOP $PPID; exec sleep 120"
    cluster.run("exec", "--no-wait", "--", "sh", "-c", script)
    program = psutil.Process(int(until(lambda: mark.exists() and mark.read_text(), "it runs")))
    keeper = program.parent()
    try:
        cluster.run("job", "cancel", "last")
        until(lambda: not program.is_running() or program.status() == "zombie", "it has ended", 20)
    finally:
        with contextlib.suppress(psutil.Error):
            keeper.send_signal(signal.SIGCONT)


def test_a_deep_tree_of_litter_holds_up_no_other_task(unstarted):
    cluster = unstarted.start(workers=1)
    litter = "import os\nfor _ in range(19000): os.mkdir('a'); os.chdir('a')"
    cluster.run("exec", "--", "python3", "-c", litter)
    for _ in range(10):
        cluster.run("exec", "--", "true", patience=20)
        time.sleep(0.5)


def test_a_task_that_kills_its_workers_fails_at_the_sixth_and_its_neighbours_do_not(unstarted):
    """Each attempt of the killer asks to have its worker killed. The neighbours run for as long as it is not failed."""
    cluster = unstarted.start(workers=1, partitions=1)
    [worker], asked, over = cluster.workers, cluster.folder / "asked", cluster.folder / "over"
    scripts = dict.fromkeys(["one", "other"], f"until [ -e {over} ]; do sleep 0.1; done")
    scripts["killer"] = f"echo >> {asked}; sleep 600"
    tasks = [{"id": id, "exec": {"argv": ["sh", "-c", script]}} for id, script in scripts.items()]
    cluster.run("submit", cluster.job_file("deaths", tasks), "--name=deaths")

    def ended(state):
        return sorted(it["id"] for it in cluster.rows(f"select id from tasks where state = '{state}'"))

    for death in range(1, 7):
        until(lambda n=death: asked.exists() and len(asked.read_text()) == n, f"attempt {death} runs", 90)
        assert ended("failed") == []
        worker.kill()
        worker.start()
    until(lambda: ended("failed") == ["killer"], "the killer has failed")
    over.touch()
    until(lambda: ended("done") == ["one", "other"], "its neighbours are done")
    assert len(asked.read_text()) == 6
