"""A tree of tasks grows while workers and stores are killed, and every effect must happen exactly once."""

import collections
import concurrent.futures
import contextlib
import json
import operator
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from helpers import has_stopped, is_alive, kill, scalar, until

import tablestack
from tablestack import current_task

ROOTS, FAN_OUT, DEPTH = 24, 4, 3
TASKS = ROOTS * sum(FAN_OUT**level for level in range(DEPTH + 1))


def grow(depth):
    """Each attempt has a mark of its own, in all its effects, so effects of two attempts cannot pass for one's."""
    task, mark = current_task(), os.urandom(8).hex()
    time.sleep(0.01)
    task.send("marks", mark)
    task.write(f"/marks/{mark}", task.id)
    for number in range(FAN_OUT if depth else 0):
        task.options(id=f"{mark}/{number}").spawn(grow, depth - 1)
    return mark


def forward(step):
    step.state = b"%d" % (int(step.state or 0) + len(step.letters))
    for letter in step.letters:
        step.send("forwarded", f"{letter.sender} {letter.body.decode()}")


def is_over(state):
    return int(state or 0) >= TASKS


def is_healthy(cluster):
    command = [cluster.program, "status", "--cluster", cluster.access_file]
    return subprocess.run(command, capture_output=True).returncode == 0


def drain(mailbox, count):
    bodies = []
    while len(bodies) < count:
        with mailbox.receive() as step:
            bodies += [letter.body.decode() for letter in step.letters]
    return bodies


def test_effects_happen_once_while_workers_and_stores_are_killed():
    with (
        concurrent.futures.ThreadPoolExecutor(2) as threads,
        tablestack.LocalCluster(workers=2, interpreters=2, slots=16, timeout=60) as cluster,
    ):
        job, marks, roots = cluster.executor("tree"), cluster.mailbox("marks"), []
        receivers = [threads.submit(marks.serve, forward, until=is_over, limit=50) for _ in range(2)]
        rounds = [["worker-1", "store-1"], ["store-2"], ["worker-2", "store-1", "store-2", "store-3"]]
        for victims in rounds:
            done = job.report().done
            roots += [job.submit(grow, DEPTH) for _ in range(ROOTS // len(rounds))]
            until(lambda done=done: job.report().done >= done + 100)
            for victim in victims:
                kill(cluster, victim)
            if len(victims) < 3:
                # The work goes on without them.
                done = job.report().done
                until(lambda done=done: job.report().done > done)
            cluster.revive()
            until(lambda: is_healthy(cluster))

        results = {future.id: future.result() for future in job.completed()}
        assert job.report().state == "done" and len(results) == job.report().tasks == TASKS
        assert all(root.result() == results[root.id] for root in roots)
        children = collections.Counter(
            id.split("/")[0] for id in results.keys() - {root.id for root in roots}
        )
        assert children.keys() <= set(results.values()) and set(children.values()) == {FAN_OUT}
        assert sorted(cluster.files.ls("/marks", detail=False)) == sorted(
            f"/marks/{m}" for m in results.values()
        )
        assert all(
            cluster.files.cat(f"/marks/{mark}") == id.encode() for id, mark in list(results.items())[::20]
        )
        assert [receiver.result() for receiver in receivers] == [b"%d" % TASKS] * 2
        forwarded = drain(cluster.mailbox("forwarded"), TASKS)
        assert sorted(forwarded) == sorted(f"{id} {mark}" for id, mark in results.items())
        assert scalar(cluster, "select count(*) from messages") == 0
        assert scalar(cluster, "select max(attempts) from tasks") > 1, "no fault hit a running task"


def test_an_interpreter_ends_with_its_worker_and_its_task_runs_elsewhere(tmp_path):
    def linger():
        if current_task().attempt == 1:
            (tmp_path / str(os.getpid())).touch()
            time.sleep(1000)
        return "second"

    with tablestack.LocalCluster(stores=1) as cluster:
        future = cluster.executor().submit(linger)
        (note,) = until(lambda: list(tmp_path.iterdir()))
        kill(cluster, "worker-1")
        until(lambda: not is_alive(note.name))
        cluster.revive()
        assert future.result() == "second"


def test_a_paused_worker_loses_its_interpreters_and_fails_no_task(tmp_path):
    def linger():
        if current_task().attempt == 1:
            (tmp_path / str(os.getpid())).touch()
            time.sleep(1000)
        return "second"

    with tablestack.LocalCluster(stores=1, interpreters=3) as cluster, cluster.executor() as executor:
        future = executor.submit(linger)
        (note,) = until(lambda: list(tmp_path.iterdir()))
        idle = executor.submit(os.getpid).result()
        (worker,) = [node["pid"] for node in cluster.nodes() if node["role"] == "worker"]
        os.kill(worker, signal.SIGSTOP)
        until(lambda: not is_alive(note.name) and not is_alive(idle))
        os.kill(worker, signal.SIGCONT)
        assert list(executor.map(abs, range(100))) == list(range(100)) and future.result() == "second"


def test_an_executor_goes_on_after_an_outage_longer_than_its_timeout_and_leaves_no_gap():
    def patiently(step):
        while True:
            with contextlib.suppress(tablestack.Unavailable):
                return step()

    with tablestack.LocalCluster(stores=1, interpreters=1) as cluster:
        owner = cluster.executor("outage")
        client = patiently(lambda: tablestack.Client(cluster.access_file, timeout=2))
        job = patiently(lambda: client.attach("outage"))
        (store,) = [node["pid"] for node in cluster.nodes() if node["role"] == "store"]
        os.kill(store, signal.SIGSTOP)
        try:
            until(lambda: has_stopped(store))
            during = job.options(id="during").submit(abs, -1)
            with pytest.raises(tablestack.OutcomeUnknown):
                job.flush()
            assert isinstance(during.exception(), tablestack.Unavailable)
        finally:
            os.kill(store, signal.SIGCONT)
        job.options(id="after").submit(operator.add, during, 2)
        patiently(job.flush)
        assert patiently(lambda: job.future("after").result()) == 3
        patiently(client.close)
        assert owner.wait().done == 2


def test_a_job_is_cancelled_and_removed_though_one_of_its_partitions_is_down(cluster, tmp_path):
    def run(*arguments):
        subprocess.run([cluster.program, *arguments, "--dir", tmp_path], check=True, capture_output=True)

    with contextlib.ExitStack() as ending:
        ending.callback(run, "down")
        run("up", "--stores=2", "--replicas=1", "--workers=0", "--partitions=4")
        client = ending.enter_context(tablestack.Client(tmp_path / "access.toml", timeout=10))
        job = client.executor("doomed")
        nodes = json.loads((tmp_path / "nodes.json").read_text())
        (store,) = [node["pid"] for node in nodes if node["name"] == "store-2"]
        os.kill(store, signal.SIGKILL)
        until(lambda: not is_alive(store))
        with pytest.raises(tablestack.OutcomeUnknown, match="is unavailable"):
            job.cancel()
        job.remove()
        with pytest.raises(tablestack.NotFound):
            client.attach("doomed")


def test_close_returns_only_when_no_partition_takes_tasks(cluster, tmp_path):
    def run(*arguments):
        subprocess.run([cluster.program, *arguments, "--dir", tmp_path], check=True, capture_output=True)

    with contextlib.ExitStack() as ending:
        ending.callback(run, "down")
        run("up", "--stores=2", "--replicas=1", "--workers=0", "--partitions=4")
        client = ending.enter_context(tablestack.Client(tmp_path / "access.toml"))
        job, other = client.executor("closing"), client.attach("closing")
        other.submit(abs, 0), other.flush()
        nodes = json.loads((tmp_path / "nodes.json").read_text())
        (store,) = [node["pid"] for node in nodes if node["name"] == "store-2"]
        os.kill(store, signal.SIGSTOP)
        try:
            until(lambda: has_stopped(store))
            closing = ending.enter_context(concurrent.futures.ThreadPoolExecutor()).submit(job.close)
            has_returned = concurrent.futures.wait([closing], 3).done
        finally:
            os.kill(store, signal.SIGCONT)
        closing.result()
        with pytest.raises(tablestack.Error, match="closed"):
            other.submit(abs, 1), other.flush()
        job.cancel()
        assert not has_returned


def test_a_function_does_not_fail_while_the_only_copy_of_its_input_is_away(tmp_path):
    began, go, data = tmp_path / "began", tmp_path / "go", os.urandom(60_000)

    def read():
        began.write_text(str(os.getpid()))
        while not go.exists():
            time.sleep(0.02)
        return current_task().read("/input")

    with tablestack.LocalCluster(tmp_path) as cluster, contextlib.ExitStack() as ending:
        stores = [node["pid"] for node in cluster.nodes() if node["role"] == "store"]
        commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in stores]

        def start(*numbers):
            for number in numbers:
                ending.callback(ending.enter_context(subprocess.Popen(commands[number - 1])).kill)

        kill(cluster, "store-2")
        shutil.copytree(tmp_path / "store-2", tmp_path / "old")
        cluster.revive()
        until(lambda: is_healthy(cluster))
        kill(cluster, "store-3")
        cluster.files.pipe("/input", data)
        with cluster.executor("job") as executor:
            future = executor.options(reads=["/input"]).submit(read)
            interpreter = until(lambda: began.exists() and began.read_text())

            # Only the first store has the input now.
            kill(cluster, "store-1")
            kill(cluster, "store-2")
            shutil.rmtree(tmp_path / "store-2")
            (tmp_path / "old").rename(tmp_path / "store-2")
            start(2, 3)
            go.touch()
            # The attempt ends with its lease at the latest.
            until(lambda: not is_alive(interpreter))
            start(1)
            assert future.result() == data


def test_a_function_whose_input_is_lost_runs_once_and_fails_though_a_store_is_dead(tmp_path):
    runs, data = tmp_path / "runs", os.urandom(60_000)

    def read():
        with runs.open("a") as marks:
            marks.write("x")
        return current_task().read("/input")

    def segments():
        return [path for path in tmp_path.glob("store-*/blob_logs/*/*.segment") if data in path.read_bytes()]

    with tablestack.LocalCluster(tmp_path) as cluster:
        cluster.files.pipe("/input", data)
        until(lambda: len(segments()) == 3)
        for path in segments():
            path.write_bytes(path.read_bytes().replace(data, bytes(len(data))))
        with pytest.raises(Exception, match="damaged or missing"):
            cluster.files.cat("/input")
        kill(cluster, "store-3")
        with cluster.executor("job") as executor:
            future = executor.options(reads=["/input"]).submit(read)
            until(lambda: future.done() or (runs.exists() and len(runs.read_text()) > 3))
            cluster.revive()
            assert "no replica has the bytes of an input" in str(future.exception())
            assert runs.read_text() == "x"


def test_a_file_that_an_outage_has_cut_short_is_not_said_to_have_changed_nothing(tmp_path):
    def write(owner, store):
        with open(tmp_path / "job", "w") as file:
            file.writelines(json.dumps({"id": f"t{n}", "sim": {}}) + "\n" for n in range(300))
            file.flush()
            until(lambda: scalar(owner, "select count(*) from tasks where state = 'done'"))
            # A store that is only stopped would leave the next call in doubt.
            os.kill(store, signal.SIGKILL)
            until(lambda: not is_alive(store))

    os.mkfifo(tmp_path / "job")
    with tablestack.LocalCluster(stores=1) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        (store,) = [node["pid"] for node in cluster.nodes() if node["role"] == "store"]
        client = tablestack.Client(cluster.access_file, timeout=10)
        writer = pool.submit(write, cluster, store)
        with pytest.raises(tablestack.OutcomeUnknown):
            client.submit_file(tmp_path / "job", "half")
        writer.result()
