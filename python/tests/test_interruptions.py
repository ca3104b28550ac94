"""Ctrl-C, Ctrl-Z, a fork or a refusal touches only the work that it concerns."""

import json
import os
import signal
import subprocess
import sys
import time

import pytest
from helpers import has_stopped, is_alive, program, until

import tablestack

OLD_CTRL_C = """
import os, sys, time, tablestack
{before}
client = tablestack.Client()
executor = client.executor()
def save():
    while not os.path.exists({gate!r}):
        time.sleep(0.01)
    tablestack.current_task().write({path!r}, "saved")

_ = executor.submit(save), executor.flush()
wait = executor._await_end
executor._await_end = lambda: (open({gate!r}, "w").close(), wait())[1]
{after}
"""
ENDINGS = {
    "prompt": (["-i", "-q"], "raise KeyboardInterrupt", "exit()"),
    "console": ([], "import code; code.InteractiveConsole().push('raise KeyboardInterrupt')", ""),
    "fatal": ([], "", "raise KeyboardInterrupt"),
}


@pytest.mark.parametrize("case", ENDINGS)
def test_only_the_ctrl_c_that_ends_a_program_cancels_its_tasks(cluster, name, tmp_path, case):
    flags, before, after = ENDINGS[case]
    source = OLD_CTRL_C.format(before=before, after=after, gate=str(tmp_path / "gate"), path=f"/{name}")
    ended = subprocess.run([sys.executable, *flags], input=source, text=True, capture_output=True)
    assert "KeyboardInterrupt" in ended.stderr
    assert cluster.files.exists(f"/{name}") == (case != "fatal"), ended.stderr


def test_a_child_does_not_inherit_its_parents_ctrl_c(cluster, name):
    source = """
        import multiprocessing, sys, time, tablestack
        def child():
            save = lambda path: time.sleep(0.2) or tablestack.current_task().write(path, "saved")
            tablestack.Client().executor().submit(save, sys.argv[1])
        try:
            raise KeyboardInterrupt
        except KeyboardInterrupt:
            multiprocessing.get_context("fork").Process(target=child).start()
    """
    with program(source, f"/{name}") as process:
        assert process.communicate() == ("", "")
    assert cluster.files.exists(f"/{name}")


@pytest.mark.parametrize("is_queued", [False, True])
def test_an_interrupted_submit_has_used_its_id_only_if_it_has_queued_its_task(
    executor, monkeypatch, is_queued
):
    def add_and_interrupt(*task):
        monkeypatch.undo()
        if is_queued:
            executor._resolver.add(*task)
        raise KeyboardInterrupt

    monkeypatch.setattr(executor._resolver, "add", add_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        executor.options(id="it").submit(str, "old")
    if is_queued:
        with pytest.raises(ValueError, match="different task"):
            executor.options(id="it").submit(str, "new")
    else:
        executor.options(id="it").submit(str, "new")
    assert executor.future("it").result() == ("old" if is_queued else "new")


def wait_for(gate):
    while not os.path.exists(gate):
        time.sleep(0.01)
    return "passed"


def test_a_refusal_fails_only_the_tasks_that_were_not_saved(cluster, name, tmp_path):
    first = cluster.executor(name)
    first.options(id="saved").submit(wait_for, tmp_path / "gate")
    first.close()
    second = cluster.attach(name, resume=True)
    saved, late = second.future("saved"), []
    # The partitions hear of the closing a moment later.
    while not late or late[-1].exception() is None:
        late.append(second.submit(int))
    assert "has been closed" in str(late[-1].exception())
    (tmp_path / "gate").touch()
    assert saved.result() == "passed"
    with pytest.raises(tablestack.Error, match="has been closed"):
        second.wait()


@pytest.mark.parametrize("wait", ["client.attach(name).future('it').result()", "serve(client.mailbox(name))"])
def test_a_program_that_was_stopped_for_longer_than_its_timeout_goes_on(cluster, name, tmp_path, wait):
    source = f"""
        import concurrent.futures, sys, time, tablestack
        client, name = tablestack.Client(timeout=8), sys.argv[1]
        def serve(mailbox):
            keep = lambda step: setattr(step, "state", step.letters[0].body)
            return mailbox.serve(keep, until=bool).decode()
        with concurrent.futures.ThreadPoolExecutor(10) as threads:
            waits = [threads.submit(lambda: {wait}) for _ in range(10)]
            time.sleep(1)
            print("waiting")
            print(*{{it.result() for it in waits}})
    """
    job = cluster.executor(name)
    job.options(id="it").submit(
        lambda: tablestack.current_task().send(name, wait_for(tmp_path / "gate")) or "passed"
    )
    with program(source, name) as process:
        assert process.stdout.readline() == "waiting\n"
        process.send_signal(signal.SIGSTOP)
        until(lambda: has_stopped(process.pid))
        time.sleep(9)
        process.send_signal(signal.SIGCONT)
        (tmp_path / "gate").touch()
        assert process.communicate() == ("passed\n", "")


@pytest.mark.parametrize("victim", ["store-1", "store-2"])
def test_futures_outlast_the_outage_of_some_partitions(cluster, tmp_path, victim):
    def run(*arguments):
        command = [cluster.program, *arguments, "--dir", tmp_path]
        subprocess.run(
            command, check=True, capture_output=True, env={**os.environ, "TABLESTACK_PYTHON": sys.executable}
        )

    up = ["up", "--stores=2", "--replicas=1", "--workers=1", "--partitions=4"]
    try:
        run(*up)
        with tablestack.Client(tmp_path / "access.toml", timeout=5) as client, client.executor() as job:
            future = job.submit(wait_for, tmp_path / "gate")
            job.flush()
            (store,) = [
                it["pid"] for it in json.loads((tmp_path / "nodes.json").read_text()) if it["name"] == victim
            ]
            os.kill(store, signal.SIGKILL)
            until(lambda: not is_alive(store))
            try:
                with pytest.raises(TimeoutError):
                    future.exception(7)
            finally:
                run(*up)
                (tmp_path / "gate").touch()
            assert future.result() == "passed"
    finally:
        run("down")


def test_a_forked_child_that_exits_leaves_its_parents_blocks_alone():
    source = """
        import os, sys, warnings, tablestack
        warnings.simplefilter("ignore")
        with tablestack.LocalCluster(stores=1, partitions=1) as cluster, cluster.executor() as executor:
            if os.fork() == 0:
                sys.exit(0)
            print(os.wait()[1], executor.submit(abs, -1).result())
    """
    with program(source) as process:
        assert process.communicate() == ("0 1\n", "")


def test_a_child_that_is_forked_while_a_result_is_loaded_gets_its_own_results(cluster):
    source = """
        import builtins, os, threading, warnings, tablestack
        warnings.simplefilter("ignore")
        builtins.loading, builtins.forked = threading.Event(), threading.Event()
        def make():
            class Slow:
                def __setstate__(self, state):
                    builtins.loading.set(), builtins.forked.wait()
                def __getstate__(self):
                    return 1
            return Slow()
        executor = tablestack.Client().executor()
        first = executor.submit(make)
        builtins.loading.wait()
        child = os.fork()
        builtins.forked.set()
        if child == 0:
            # This takes the id of the thread that held the lock.
            threading.Thread(target=threading.Event().wait, daemon=True).start()
            print(type(tablestack.Client().executor().submit(make).result()).__name__)
        else:
            print(os.wait()[1], type(first.result()).__name__)
    """
    with program(source) as process:
        assert process.communicate() == ("Slow\n0 Slow\n", "")
