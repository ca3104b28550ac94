import asyncio
import concurrent.futures
import dataclasses
import functools
import operator
import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from helpers import is_alive, program, until

import tablestack


def test_it_is_a_standard_executor(executor):
    assert isinstance(executor, concurrent.futures.Executor)
    assert executor.submit(pow, 2, exp=10).result() == 1024
    assert list(executor.map(operator.mul, range(3000), range(3000))) == [n * n for n in range(3000)]
    futures = [executor.submit(str, n) for n in range(20)]
    assert {future.result() for future in concurrent.futures.as_completed(futures)} == set(
        map(str, range(20))
    )

    async def awaited():
        return await asyncio.get_running_loop().run_in_executor(executor, abs, -3)

    assert asyncio.run(awaited()) == 3


def test_a_map_raises_in_order_and_can_time_out_or_be_cancelled(cluster):
    with cluster.executor() as executor:
        quotients, large = executor.map(divide, [1, 1], [2, 0]), executor.map(bytes, [100_000])
        assert executor.wait().failed == 1
    assert next(quotients) == 0.5 and list(large) == [bytes(100_000)]
    with pytest.raises(ZeroDivisionError):
        next(quotients)

    executor = cluster.executor()
    with pytest.raises(concurrent.futures.TimeoutError):
        next(executor.map(time.sleep, [1000], timeout=0.01))
    sleeps = executor.map(time.sleep, [1000])
    executor.cancel()
    executor.shutdown()
    with pytest.raises(concurrent.futures.CancelledError):
        next(sleeps)


def note_and_wait(folder, number):
    (folder / f"began-{number}").touch()
    while not (folder / "go").exists():
        time.sleep(0.01)
    return number


def test_cancelling_futures_spares_the_calls_that_have_begun(cluster, tmp_path):
    executor = cluster.executor()
    futures = [executor.submit(note_and_wait, tmp_path, number) for number in range(300)]
    later = executor.submit(id, futures[0])
    until(lambda: any(tmp_path.iterdir()))
    executor.shutdown(wait=False, cancel_futures=True)
    until(lambda: sum(not future.cancelled() for future in futures) == len(list(tmp_path.iterdir())))
    (tmp_path / "go").touch()
    began = sorted(int(path.name.split("-")[1]) for path in tmp_path.glob("began-*"))
    assert [future.result() for future in futures if not future.cancelled()] == began
    assert later.cancelled()


def test_a_map_that_fails_withdraws_its_other_calls_and_no_others(cluster, tmp_path):
    with cluster.executor() as executor:
        results = executor.map(note_and_wait, [tmp_path] * 300, range(300), timeout=0)
        other = executor.submit(abs, -1)
        with pytest.raises(concurrent.futures.TimeoutError):
            next(results)
        until(lambda: executor.report().skipped + len(list(tmp_path.iterdir())) == 300)
        (tmp_path / "go").touch()
    assert other.result() == 1


class Exits:
    def __reduce__(self):
        return sys.exit, (2,)


def test_a_result_or_a_callback_that_exits_hangs_no_other_future(executor):
    with pytest.raises(tablestack.Error, match="cannot be loaded"):
        executor.submit(Exits).result(60)
    sleep = executor.submit(time.sleep, 0.5)
    sleep.add_done_callback(lambda _: threading.current_thread() is threading.main_thread() or sys.exit())
    sleep.result(60)
    assert executor.submit(abs, -1).result(60) == 1


def test_no_call_sees_what_another_did_to_its_function(executor):
    def push(items, item):
        items.append(item)
        return len(items)

    assert list(executor.map(functools.partial(push, []), range(50))) == [1] * 50


def test_a_function_sees_a_global_that_hides_a_builtin_later(executor):
    notebook = {"__name__": "__main__"}
    exec("def read(): return max", notebook)
    assert executor.submit(notebook["read"]).result() is max
    notebook["max"] = 3
    assert executor.submit(notebook["read"]).result() == 3


def test_threads_may_share_it(executor):
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        assert list(threads.map(lambda n: executor.submit(abs, -n).result(), range(200))) == list(range(200))


def test_interpreters_stay_warm(lone):
    with lone.executor() as executor:
        pids = set(executor.map(lambda _: os.getpid(), range(500)))
    assert len(pids) == 1 and os.getpid() not in pids


def test_what_a_worker_cannot_import_is_sent(executor):
    @dataclasses.dataclass
    class Point:
        x: int

    assert executor.submit(lambda point: Point(point.x + 1), Point(1)).result() == Point(2)


def test_a_function_sees_its_variables_as_they_were_when_it_was_submitted(executor):
    scope = {"__name__": "__main__"}
    exec("def total(): return sum(numbers)", scope)
    assert isinstance(executor.submit(scope["total"]).exception(), NameError)
    scope["numbers"] = [1]
    first = executor.submit(scope["total"])
    scope["numbers"].append(2)
    assert (first.result(), executor.submit(scope["total"]).result()) == (1, 3)


@pytest.mark.parametrize("size", [0, 490, 600, 5000, 65_536, 70_000, 3_000_000])
def test_arguments_and_results_of_any_size(cluster, size):
    data = os.urandom(size)
    with cluster.executor() as executor:
        once = executor.submit(lambda data: data[::-1], data)
        twice = executor.submit(lambda data: data[::-1], once)
        held = executor.submit(functools.partial(bytes, data))
    assert (once.result(), twice.result(), held.result()) == (data[::-1], data, data)


def divide(numerator, denominator):
    return numerator / denominator


def test_an_exception_comes_with_its_remote_traceback(executor):
    with pytest.raises(ZeroDivisionError) as caught:
        executor.submit(divide, 1, 0).result()
    assert isinstance(caught.value.__cause__, tablestack.RemoteTraceback)
    assert "in divide\n    return numerator / denominator" in str(caught.value.__cause__)
    assert "interpreter.py" not in str(caught.value.__cause__)


def test_what_cannot_be_pickled_is_a_clear_failure(executor):
    def raise_a_lock():
        raise ValueError("held", threading.Lock())

    with pytest.raises(tablestack.TaskFailed, match="ValueError.*held") as caught:
        executor.submit(raise_a_lock).result()
    assert "raise_a_lock" in str(caught.value.__cause__)
    with pytest.raises(TypeError, match="cannot pickle"):
        executor.submit(lambda: threading.Lock()).result()
    with pytest.raises(TypeError, match="cannot pickle"):
        executor.submit(id, threading.Lock())
    with pytest.raises(tablestack.TaskFailed, match="SystemExit: 3"):
        executor.submit(sys.exit, 3).result()


def test_a_crash_fails_only_its_own_task(executor):
    def crash_at_first():
        return tablestack.current_task().attempt > 1 or os._exit(7)

    bystanders = executor.map(abs, range(300))
    with pytest.raises(tablestack.TaskFailed, match="interpreter was killed by signal 9"):
        executor.submit(lambda: os.kill(os.getpid(), signal.SIGKILL)).result()
    with pytest.raises(tablestack.TaskFailed, match="interpreter exited with code 7"):
        executor.submit(crash_at_first).result()
    assert executor.options(retries=1).submit(crash_at_first).result()
    assert list(bystanders) == list(range(300))


def test_what_a_task_prints_is_its_log(executor):
    def chatter():
        print("out")
        print("x" * 1_000_000 + "end", file=sys.stderr)

    future = executor.submit(chatter)
    future.result()
    log = executor.log(future)
    assert (log.exit_code, log.stdout) == (0, b"out\n")
    assert log.stderr.endswith(b"xend\n") and len(log.stderr) <= 256 << 10


def test_a_function_cannot_read_the_credentials(cluster, executor):
    assert executor.submit(os.getenv, "TABLESTACK_CLUSTER").result() is None
    if subprocess.run(["unshare", "--user", "--mount", "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    paths = list(cluster.folder.glob("*.toml"))
    assert set(executor.submit(lambda: [path.read_text() for path in paths]).result()) == {""}


def test_cancelling_ends_the_interpreter_and_its_children(cluster, tmp_path):
    def linger():
        child = subprocess.Popen(["sleep", "1000"], start_new_session=True)
        (tmp_path / "draft").write_text(f"{os.getpid()} {child.pid}")
        (tmp_path / "draft").rename(tmp_path / "pids")
        time.sleep(1000)

    executor = cluster.executor()
    future = executor.submit(linger)
    later = executor.submit(id, future)
    until((tmp_path / "pids").exists)
    with pytest.raises(concurrent.futures.TimeoutError):
        future.result(0.01)
    executor.cancel()
    executor.shutdown()
    assert future.cancelled() and later.cancelled()
    until(lambda: not any(map(is_alive, (tmp_path / "pids").read_text().split())))
    with pytest.raises(RuntimeError, match="no more tasks"):
        executor.submit(abs, 1)
    with pytest.raises(tablestack.NotFound):
        cluster.attach(executor.name)


def test_a_program_that_just_ends_waits_for_its_tasks(cluster, name):
    source = """
        import sys, tablestack
        write = lambda path: tablestack.current_task().write(path, "made")
        tablestack.Client().executor().submit(write, sys.argv[1])
    """
    with program(source, f"/{name}") as process:
        assert process.communicate() == ("", "")
    assert cluster.files.cat(f"/{name}") == b"made"


def test_a_connection_refuses_to_be_used_after_a_fork(cluster):
    source = """
        import os, tablestack
        client = tablestack.Client()
        if os.fork() == 0:
            try:
                client.mailbox("forked").peek()
            except tablestack.Error as error:
                print(error, tablestack.Client().mailbox("forked").peek().waiting)
        else:
            os.wait()
    """
    with program(source) as process:
        assert "after a fork; connect again 0" in process.communicate()[0]


def test_an_exception_that_is_false_is_raised_all_the_same(executor):
    class Flaws(Exception):
        def __len__(self):
            return 0

    def fail():
        raise Flaws

    with pytest.raises(Flaws):
        executor.submit(fail).result()
