"""A task gets what was submitted, and nothing of an earlier task."""

import concurrent.futures
import contextlib
import ctypes
import gc
import gzip
import io
import multiprocessing
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
import types
import weakref

import cloudpickle
import pytest
from helpers import is_alive, notebook, until

import tablestack
from tablestack import current_task


@pytest.fixture
def executor(lone):
    with lone.executor() as executor:
        yield executor


def test_each_call_has_its_functions_classes_and_globals_as_submitted(executor):
    scope = notebook(
        "class Settings: scale = 1\n"
        "seen = []\n"
        "def scaled(number): return number * Settings.scale\n"
        "def note():\n"
        "    seen.append(hasattr(Settings, 'mark'))\n"
        "    Settings.mark = True\n"
        "    return seen\n"
    )
    sweep = []
    for scope["Settings"].scale in [1, 2, 3, 1, 2, 3]:
        sweep.append(executor.submit(scope["scaled"], 10).result())
    assert sweep == [10, 20, 30] * 2
    assert [executor.submit(scope["note"]).result() for _ in range(3)] == [[False]] * 3


def test_a_result_does_not_set_its_class_back(executor):
    scope = notebook("class Settings: scale = 1\ndef read(_): return Settings.scale")
    settings = scope["Settings"]
    made = executor.options(after=[tablestack.TaskId("gate")]).submit(settings)
    settings.scale = 2
    read = executor.submit(scope["read"], made)
    executor.options(id="gate").submit(int)
    assert type(made.result()) is settings
    assert (settings.scale, read.result()) == (2, 2)
    assert executor.submit(lambda: type("New", (), {"size": 3})()).result().size == 3


def test_a_function_is_sent_as_it_is_now(executor, monkeypatch):
    monkeypatch.setitem(sys.modules, "settings", settings := types.ModuleType("settings"))
    scaled = notebook("import settings\ndef scaled(number): return number * settings.scale")["scaled"]
    cloudpickle.register_pickle_by_value(settings)
    try:
        sweep = []
        for settings.scale in [1, 2, 3]:
            sweep.append(executor.submit(scaled, 10).result())
        scaled.__defaults__ = (4,)
        assert [*sweep, executor.submit(scaled).result()] == [10, 20, 30, 12]
    finally:
        cloudpickle.unregister_pickle_by_value(settings)


def test_jobs_share_no_interpreter_and_few_stay_idle(lone, executor):
    def tamper():
        sys.modules["tablestack.pickling"].dump_value = lambda *_: b"I666\n."

    with lone.executor() as hers:
        hers.submit(tamper).result()
        assert executor.submit(pow, 2, 10).result() == 1024
        first = executor.submit(os.getpid).result()
        assert hers.submit(int).result() == 666 and executor.submit(os.getpid).result() == first
    for _ in range(8):
        with lone.executor() as another:
            another.submit(int).result()
    until(lambda: not is_alive(first))


def test_a_thread_that_a_task_leaves_ends_with_it(lone, executor, name, tmp_path):
    def publish():
        until((tmp_path / "next").exists)
        current_task().write(name, "from the failed task")

    def fail():
        threading.Thread(target=publish).start()
        raise ValueError(os.getpid())

    def join_all():
        (tmp_path / "next").touch()
        for thread in set(threading.enumerate()) - {threading.current_thread()}:
            thread.join()

    name = f"/{name}"
    (interpreter,) = executor.submit(fail).exception().args
    executor.submit(join_all).result()
    assert not lone.files.exists(name) and not is_alive(interpreter)


def test_a_thread_that_is_no_daemon_is_waited_for_and_fails_its_task_if_it_must_be_killed(
    lone, executor, name
):
    def write_parts(task):
        for number in range(4):
            time.sleep(0.1)
            task.write(f"/{name}/{number}", "part")

    def leave_a_pool():
        sys.pool = concurrent.futures.ThreadPoolExecutor(1)
        sys.pool.submit(write_parts, current_task())

    def leave_a_thread(is_daemon):
        tablestack.leftovers.SECONDS = 1
        threading.Thread(target=threading.Event().wait, daemon=is_daemon).start()

    executor.submit(leave_a_pool).result()
    assert len(lone.files.find(name)) == 4
    executor.submit(leave_a_thread, True).result()
    with pytest.raises(tablestack.Error, match="that it left still ran"):
        executor.submit(leave_a_thread, False).result()


def test_a_thread_that_is_cut_short_after_its_function_has_returned_fails_the_task(executor):
    def use_a_pool_late():
        threading.main_thread().join()
        concurrent.futures.ThreadPoolExecutor().submit(int)

    with pytest.raises(tablestack.Error, match="a thread of the function raised"):
        executor.submit(lambda: threading.Thread(target=use_a_pool_late).start()).result()


@pytest.mark.parametrize("is_orphan", [False, True])
def test_a_child_of_a_failed_attempt_ends_before_the_next(executor, tmp_path, is_orphan):
    def launch():
        if current_task().attempt > 1:
            return os.path.exists(f"/proc/{int((tmp_path / 'child').read_text())}")
        if is_orphan:
            subprocess.run("sleep 1000 & echo $! > child", shell=True, cwd=tmp_path)
        else:
            (tmp_path / "child").write_text(str(subprocess.Popen(["sleep", "1000"]).pid))
        raise TimeoutError

    assert executor.options(retries=1).submit(launch).result() is False


def test_an_alarm_that_a_task_leaves_reaches_no_other(executor):
    executor.submit(signal.alarm, 1000).result()
    assert executor.submit(signal.alarm, 0).result() == 0


def test_threads_of_a_task_have_its_effects(lone, executor, name):
    def write_parts():
        with concurrent.futures.ThreadPoolExecutor(4) as threads:
            list(threads.map(lambda number: current_task().write(f"/{name}/{number}", "part"), range(4)))

    executor.submit(write_parts).result()
    assert len(lone.files.ls(name)) == 4


def test_a_forked_child_that_uses_the_task_fails_it(lone, executor, name):
    def send_and_fork(work):
        current_task().send(name, "once")
        child = multiprocessing.get_context("fork").Process(target=work)
        child.start()
        child.join()
        return child.exitcode

    lone.files.pipe(name, b"input")
    for work in [lambda: current_task().write(f"/{name}-part", ""), lambda: current_task().read(f"/{name}")]:
        with pytest.raises(tablestack.Error, match="a forked process cannot"):
            executor.options(reads=[f"/{name}"]).submit(send_and_fork, work).result()
    assert executor.submit(send_and_fork, lambda: current_task().id).result() == 0
    executor.wait()
    assert [letter.body for letter in lone.mailbox(name).receive().letters] == [b"once"]


def test_a_forked_child_that_uses_the_task_after_the_function_has_returned_fails_it(executor, name):
    def write_late():
        time.sleep(1)
        current_task().write(f"/{name}", "late")

    with pytest.raises(tablestack.Error, match="a forked process cannot"):
        executor.submit(
            lambda: multiprocessing.get_context("fork").Process(target=write_late).start()
        ).result()
    executor.submit(lambda: setattr(sys, "manager", multiprocessing.Manager())).result()


def test_a_child_by_a_bare_fork_is_waited_for_unless_leftovers_are_killed(executor, name):
    def fork(work, patience=60):
        tablestack.leftovers.SECONDS = patience
        if os.fork() == 0:
            try:
                work()
            finally:
                os._exit(0)

    def write_late():
        time.sleep(1)
        current_task().write(f"/{name}", "late")

    with pytest.raises(tablestack.Error, match="a forked process cannot"):
        executor.submit(fork, write_late).result()
    with pytest.raises(tablestack.Error, match="that it left still ran"):
        executor.submit(fork, lambda: time.sleep(1000), patience=1).result()
    killing = executor.options(leftovers="kill")
    killing.submit(fork, lambda: (os.setsid(), time.sleep(1000))).result()
    killing.submit(fork, lambda: os.execvp("sleep", ["sleep", "1000"])).result()


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_child_that_starts_afresh_and_asks_for_the_task_fails_it(executor, method):
    def launch(work):
        child = multiprocessing.get_context(method).Process(target=work)
        child.start()
        child.join()
        return child.exitcode

    with pytest.raises(tablestack.Error, match="a forked process cannot"):
        executor.submit(launch, current_task).result()
    assert executor.submit(launch, int).result() == 0


def test_a_made_up_id_is_no_users(executor):
    def plan():
        task = current_task()
        return task.spawn(sum, [task.spawn(len, word) for word in ["a", "bb", "ccc"]])

    for number in range(3):
        executor.options(id=f"cube/{number}").submit(pow, 10, 3).result()
    total = executor.options(id="cube").submit(plan).result()
    assert executor.future(total).result() == 6
    for made_up in [total, executor.submit(int)]:
        with pytest.raises(ValueError, match="made up"):
            executor.options(id=made_up.id)


@pytest.mark.parametrize("ending, code", [(int, 0), (lambda: 1 / 0, 1), (lambda: os._exit(7), 1)])
def test_the_log_is_of_the_last_attempt(executor, ending, code):
    def flaky():
        if current_task().attempt == 1:
            print("the checksum is wrong")
            raise ValueError
        ending()

    future = executor.options(retries=1).submit(flaky)
    future.exception()
    assert executor.log(future) == (code, b"", b"")


def test_a_crash_is_not_explained_by_what_an_earlier_task_printed(executor):
    def crash():
        os.write(2, b"its own words\n")
        os._exit(3)

    executor.submit(os.system, "echo out of memory >&2").result()
    assert str(executor.submit(crash).exception()).endswith("exited with code 3: its own words")


def test_what_a_task_has_buffered_is_in_its_own_log(executor):
    def rewrap():
        sys.stdout = io.TextIOWrapper(sys.stdout.buffer)
        print("first")

    first = executor.submit(rewrap)
    second = executor.options(after=[first]).submit(print, "second", flush=True)
    second.result()
    assert executor.log(second).stdout == b"second\n" and executor.log(first).stdout == b"first\n"


def test_what_a_task_has_had_its_stream_hold_back_is_in_its_own_log(executor):
    def hold_back():
        sys.stdout.reconfigure(write_through=False)
        print("first")

    first = executor.submit(hold_back)
    second = executor.options(after=[first]).submit(print, "second")
    second.result()
    assert executor.log(second).stdout == b"second\n" and executor.log(first).stdout == b"first\n"


def test_a_file_is_written_from_what_unpacks_an_input(lone, name):
    def unpack():
        task = current_task()
        task.write(f"/{name}", gzip.open(task.open(f"/{name}.gz")))

    lone.files.pipe(f"/{name}.gz", gzip.compress(data := os.urandom(3 << 20)))
    executor = lone.executor()
    try:
        executor.options(reads=[f"/{name}.gz"]).submit(unpack).result(120)
    finally:
        executor.cancel()
    assert lone.files.cat(name) == data


def test_a_file_is_not_written_empty_from_a_source_that_tells_no_size(lone, name):
    def copy():
        with open("/proc/sys/kernel/ostype", "rb") as source:
            current_task().write(f"/{name}", source)

    with lone.executor() as executor:
        executor.submit(copy).result()
        assert lone.files.cat(name) == b"Linux\n"
        nothing = executor.submit(lambda: current_task().write(f"/{name}.none", None))
        assert isinstance(nothing.exception(), TypeError)


def test_a_write_saves_all_of_its_source_or_raises(lone, executor, name):
    def from_a_pipe():
        source, sink = os.pipe2(os.O_NONBLOCK)
        with open(source, "rb") as file, open(sink, "wb", 0) as unfinished:
            unfinished.write(b"half")
            current_task().write(f"/{name}/pipe", file)

    executor.submit(lambda: current_task().write(f"/{name}/proc", open("/proc/self/cmdline", "rb"))).result()
    assert b"tablestack.interpreter" in lone.files.cat(f"/{name}/proc")
    assert type(executor.submit(from_a_pipe).exception()) is BlockingIOError
    assert type(executor.submit(lambda: current_task().write(f"/{name}/none", None)).exception()) is TypeError


def test_a_function_that_becomes_a_program_fails_once(lone, tmp_path):
    def launch():
        (tmp_path / str(time.time())).touch()
        os.execvp("sleep", ["sleep", "1000"])

    executor = lone.executor()
    future = executor.submit(launch)
    until(lambda: future.done() or len(list(tmp_path.iterdir())) > 1)
    executor.cancel()
    assert "hung up" in str(future.exception(0)) and len(list(tmp_path.iterdir())) == 1


def test_no_function_reads_a_key_after_a_credential_was_issued(lone, executor, tmp_path):
    def readable_keys(folder, pattern):
        return [it.name for it in folder.glob(pattern) if it.exists() and "PRIVATE KEY" in it.read_text()]

    def lie_in_wait(folder):
        (tmp_path / "began").touch()
        until((tmp_path / "issued").exists)
        return readable_keys(folder, "authority*")

    if subprocess.run(["unshare", "--user", "--mount", "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    running = executor.submit(lie_in_wait, lone.folder)
    until((tmp_path / "began").exists)
    credentials = [lone.program, "--cluster", lone.access_file, "credentials"]
    subprocess.run([*credentials, "issue", "admin", "maria"], check=True, capture_output=True)
    (tmp_path / "issued").touch()
    assert running.result() == [] == executor.submit(readable_keys, lone.folder, "*.toml").result()
    assert {"maria", "worker"} <= set(subprocess.check_output([*credentials, "list"], text=True).split())


def test_a_running_function_cannot_read_a_credential_that_is_issued_beside_it(lone, executor, tmp_path):
    def lie_in_wait(folder):
        (tmp_path / "began").touch()
        until((tmp_path / "issued").exists)
        return [it for it in folder.rglob("late.toml") if it.exists() and "PRIVATE KEY" in it.read_text()]

    if subprocess.run(["unshare", "--user", "--mount", "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    running = executor.submit(lie_in_wait, lone.folder)
    until((tmp_path / "began").exists)
    issue = [lone.program, "--cluster", lone.access_file, "credentials", "issue", "admin", "late"]
    subprocess.run(issue, check=True, capture_output=True)
    (tmp_path / "issued").touch()
    assert not running.result()
    assert "PRIVATE KEY" in (lone.folder / "late.toml").read_text()


def test_a_submitter_cannot_make_up_the_results_of_an_admins_open_job(lone, executor):
    def tamper():
        sys.modules["tablestack.pickling"].dump_value = lambda *_: b"I666\n."

    issue = [lone.program, "--cluster", lone.access_file, "credentials", "issue", "submitter", "alice"]
    subprocess.run(issue, check=True, capture_output=True)
    with contextlib.suppress(tablestack.Error), tablestack.Client(lone.folder / "alice.toml") as alice:
        alice.attach(executor.name).submit(tamper).result()
    assert executor.submit(pow, 2, 10).result() == 1024


def test_a_task_that_redirects_its_output_silences_no_other(executor):
    def redirect():
        sys.stdout = sys.stderr = io.StringIO()

    executor.submit(redirect).result()
    later = executor.submit(lambda: [print("heard", file=stream) for stream in (sys.stdout, sys.stderr)])
    later.result()
    assert executor.log(later) == (0, b"heard\n", b"heard\n")


def test_a_file_that_is_kept_on_the_descriptor_of_the_log_loses_no_later_write(executor):
    def record(line):
        if not hasattr(sys, "record"):
            os.close(1)
            sys.record = tempfile.TemporaryFile(buffering=0)
        sys.record.write(line)
        return sys.record.fileno(), os.fstat(1).st_size > 0

    for future in [executor.submit(record, b"line\n") for _ in range(3)]:
        assert future.result() == (1, True) and executor.log(future) is None


def test_a_finalizer_prints_into_the_log_of_the_task_that_left_it_and_into_no_other(executor):
    class Noisy:
        def __init__(self, words):
            self.words, self.cycle = words, self

        def __del__(self):
            print(self.words)

    def leave():
        gc.collect()
        Noisy("left")
        sys.kept = Noisy("kept")

    def drop():
        vars(sys).pop("kept", None)

    def collect():
        gc.collect()
        print("own")

    for _ in range(3):
        futures = [executor.submit(leave)]
        for function in (drop, collect):
            futures.append(executor.options(after=futures[-1:]).submit(function))
        futures[-1].result()
        assert [executor.log(future).stdout for future in futures[::2]] == [b"left\n", b"own\n"]


def test_what_one_task_keeps_and_another_drops_is_freed_in_the_end(executor):
    def is_freed():
        if not hasattr(sys, "watched"):
            sys.kept = type("Cycle", (), {})
            sys.watched = weakref.ref(sys.kept)
            return False
        sys.kept = None
        return sys.watched() is None

    until(lambda: executor.submit(is_freed).result())


def test_the_log_has_what_children_and_c_print_in_order_and_nothing_of_another_task(executor):
    def speak(word):
        print("own", word)
        os.write(1, b"raw\n")
        subprocess.run("echo child; echo reopened > /dev/stderr", shell=True, check=True)
        child = multiprocessing.get_context("fork").Process(target=print, args=["forked"])
        child.start()
        child.join()
        ctypes.CDLL(None).printf(b"buffered by C")
        os.dup2(os.open(os.devnull, os.O_WRONLY), 2)

    for word in range(3):
        (future := executor.submit(speak, word)).result()
        printed = b"own %d\nraw\nchild\nforked\nbuffered by C" % word
        assert executor.log(future) == (0, printed, b"reopened\n")
    (silent := executor.submit(int)).result()
    assert executor.log(silent) is None


def test_the_log_keeps_both_ends_of_a_flood_and_outlives_a_crash(executor):
    def flood():
        subprocess.run("echo first; head -c 50000000 /dev/zero", shell=True)
        os.set_blocking(1, False)
        print("x" * 5_000_000, "last")
        os._exit(3)

    assert "exited with code 3" in str((future := executor.submit(flood)).exception())
    printed = executor.log(future).stdout
    assert printed.startswith(b"first\n") and printed.endswith(b"x last\n") and len(printed) <= 256 << 10


@pytest.mark.parametrize("handler_sends", [False, True])
def test_a_handler_that_breaks_into_a_write_fails_its_task(lone, name, handler_sends):
    def write():
        def handle(frame, event, called):
            """It runs where a signal's handler does, if the signal came during that call."""
            if event == "c_return" and called.__qualname__ == "Worker.write":
                sys.setprofile(None)
                if not handler_sends:
                    raise TimeoutError
                current_task().send(name, "late")

        sys.setprofile(handle)
        with contextlib.suppress(TimeoutError):
            current_task().write(f"/{name}", bytes(1000))

    executor = lone.executor()
    try:
        assert "broken into the writing" in str(executor.submit(write).exception(60))
    finally:
        executor.cancel()
    assert not lone.files.exists(name)


def test_a_function_can_go_on_after_an_input_has_not_fitted_its_memory(lone, executor, name):
    def read():
        with open("/proc/self/statm") as pages:
            used = int(pages.read().split()[0]) * resource.getpagesize()
        limits = resource.getrlimit(resource.RLIMIT_AS)
        with current_task().open(f"/{name}") as file:
            resource.setrlimit(resource.RLIMIT_AS, (used + (16 << 20), limits[1]))
            try:
                return len(file.read())
            except MemoryError:
                return file.read(5)
            finally:
                resource.setrlimit(resource.RLIMIT_AS, limits)

    lone.files.pipe(name, b"first" + bytes(40 << 20))
    assert executor.options(reads=[f"/{name}"]).submit(read).result(120) == b"first"
