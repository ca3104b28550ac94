import json
import operator
import signal

import pytest
from helpers import program, scalar, until

import tablestack
from tablestack import current_task


def test_futures_among_the_arguments_are_edges(executor):
    level = [executor.submit(int, n) for n in range(256)]
    everything = executor.submit(lambda named: sum(named["parts"]), named={"parts": level + level})
    while len(level) > 1:
        level = [executor.submit(operator.add, *level[n : n + 2]) for n in range(0, len(level), 2)]
    assert (level[0].result(), everything.result()) == (32640, 2 * 32640)
    assert executor.submit(abs, level[0]).result() == 32640


def test_a_failure_skips_what_needs_it_and_can_be_retried(cluster, name):
    with pytest.raises(tablestack.TaskFailed, match="task read"), cluster.executor(name) as job:
        read = job.options(id="read", reads=[f"/{name}"]).submit(lambda: current_task().read(f"/{name}"))
        upper = job.options(id="upper").submit(bytes.upper, read)
        apart = job.submit(abs, -1)
    assert "no such file" in str(read.exception()) and apart.result() == 1
    with pytest.raises(tablestack.TaskSkipped, match="needs task read"):
        upper.result()
    report = job.report()
    assert (report.state, report.done, report.failed, report.skipped) == ("failed", 1, 1, 1)
    cluster.files.pipe(f"/{name}", b"late")
    job.retry()
    assert job.future("upper").result() == b"LATE" and job.wait().state == "done"


def test_programs_and_functions_mix(cluster, executor, name):
    write = executor.submit(lambda: current_task().write(f"/{name}/in", "b\na\n"))
    files = {"inputs": {"in": f"/{name}/in"}, "outputs": {"out": f"/{name}/out"}}
    sort = executor.options(after=[write]).run(["sort", "-o", "out", "in"], **files)
    assert sort.result() is None and cluster.files.cat(f"/{name}/out") == b"a\nb\n"
    failing = executor.run(["sh", "-c", "echo $WHY >&2; exit 3"], env={"WHY": "no"})
    assert "exited with code 3: no" in str(failing.exception())
    assert executor.log(failing) == (3, b"", b"no\n")


def test_a_program_takes_and_leaves_folders(cluster, executor, name):
    write = executor.submit(lambda: current_task().write(f"/{name}/in/deep/file", "text"))
    folders = {"inputs": {"in/": f"/{name}/in"}, "outputs": {"out/": f"/{name}/out"}}
    executor.options(after=[write]).run(["cp", "-r", "in", "out"], **folders).result()
    assert cluster.files.cat(f"/{name}/out/deep/file") == b"text"
    with pytest.raises(ValueError, match="`outputs` has"):
        executor.run(["true"], outputs={"../out/": f"/{name}/other"})


def test_a_bad_task_is_refused_alone(cluster, executor):
    for options in [{"id": ""}, {"id": "x" * 201}, {"slots": 0}, {"priority": 101}, {"reads": ["relative"]}]:
        with pytest.raises(ValueError):
            executor.options(**options).submit(abs, 1)
    with pytest.raises(ValueError, match="argv"):
        executor.run([])
    with cluster.executor() as other, pytest.raises(ValueError, match="another job"):
        executor.submit(abs, other.submit(abs, 1))
    assert executor.options(slots=3).submit(lambda: current_task().slots).result() == 3


def test_a_task_reads_and_changes_files(cluster, executor, name):
    data = bytes(range(256)) * 10_000

    def work():
        task = current_task()
        with task.open(f"/{name}/big") as big:
            big.seek(-300, 2)
            tail = big.read(10)
            big.seek(0)
            task.write(f"/{name}/draft/copy", big)
        task.write(f"/{name}/small", task.read(f"/{name}/small") + b"!", replace=True)
        task.rename(f"/{name}/draft", f"/{name}/final")
        task.delete(f"/{name}/big")
        return tail

    cluster.files.pipe({f"/{name}/big": data, f"/{name}/small": b"hi"})
    assert executor.options(reads=[f"/{name}/big", f"/{name}/small"]).submit(work).result() == data[-300:-290]
    assert cluster.files.cat(cluster.files.find(name)) == {
        f"/{name}/final/copy": data,
        f"/{name}/small": b"hi!",
    }
    assert not cluster.files.exists(f"/{name}/big")
    with pytest.raises(tablestack.Error, match="not among the task's reads"):
        executor.submit(lambda: current_task().read(f"/{name}/small")).result()


def test_tasks_that_race_for_a_file_take_turns(cluster, executor, name):
    def increment():
        task = current_task()
        task.write(f"/{name}", str(int(task.read(f"/{name}")) + 1), replace=True)

    cluster.files.pipe(f"/{name}", b"0")
    for future in [executor.options(reads=[f"/{name}"]).submit(increment) for _ in range(20)]:
        future.result()
    assert cluster.files.cat(f"/{name}") == b"20"


def test_only_the_attempt_that_succeeds_has_effects(cluster, executor, name):
    def work():
        task = current_task()
        task.send(name, f"attempt {task.attempt}")
        # Large enough for some of the effects to be sent ahead of the outcome.
        for number in range(40):
            task.write(f"/{name}/{task.attempt}/{number}", bytes(60_000))
            task.options(id=f"child/{task.attempt}/{number}").spawn(len, bytes(5000 + number))
        assert task.attempt == 3

    executor.options(id="parent", retries=2).submit(work)
    results = {future.id: future.result() for future in executor.completed()}
    assert results == {"parent": None, **{f"child/3/{number}": 5000 + number for number in range(40)}}
    assert cluster.files.ls(f"/{name}", detail=False) == [f"/{name}/3"]
    assert cluster.mailbox(name).receive().letters == [("parent", 0, b"attempt 3")]


def test_a_commit_that_is_refused_spawns_nothing(cluster, executor, name):
    def work():
        current_task().spawn(abs, 1)
        current_task().write(f"/{name}", "second")

    cluster.files.pipe(f"/{name}", b"first")
    with pytest.raises(tablestack.TaskFailed, match="exists already"):
        executor.submit(work).result()
    assert executor.wait().tasks == 1


def test_spawned_tasks_form_graphs_and_the_job_waits_for_them(executor):
    def descend(depth):
        task = current_task()
        if depth:
            return task.spawn(descend, depth - 1)
        return task.options(id="sum").spawn(sum, [task.spawn(abs, -n) for n in range(100)])

    total = executor.future("sum")
    assert executor.options(id="root").submit(descend, 120).result() == tablestack.TaskId("root//0")
    assert executor.wait().done == 121 + 100 + 1
    assert total.result() == 4950
    assert isinstance(executor.future("never").exception(), tablestack.NotFound)


def test_a_job_outlives_a_program_that_is_killed(cluster, name, tmp_path):
    source = """
        import os, sys, time, tablestack
        def square(number, gate):
            while not os.path.exists(gate):
                time.sleep(0.01)
            return number * number
        job = tablestack.Client().executor(sys.argv[1])
        parts = [job.options(id=f"square/{n}").submit(square, n, sys.argv[2]) for n in range(10)]
        job.options(id="sum").submit(sum, parts)
        job.flush()
        os.kill(os.getpid(), 9)
    """
    with program(source, name, tmp_path / "gate") as process:
        assert process.wait() == -signal.SIGKILL, process.stderr.read()
    with pytest.raises(tablestack.JobExists):
        cluster.executor(name)
    with cluster.attach(name) as job:
        doubled = job.submit(operator.mul, job.future("sum"), 2)
        (tmp_path / "gate").touch()
    assert doubled.result() == 570
    assert len(list(cluster.attach(name).completed())) == 12
    with pytest.raises(tablestack.Error, match="closed"):
        cluster.attach(name).submit(abs, 1).result()
    job.remove()
    assert scalar(cluster, f"select count(*) from jobs where job = '{name}'") == 0


def test_a_job_file_can_be_submitted_and_watched(cluster, name, tmp_path):
    lines = [{"id": "a", "sim": {}}, {"id": "b", "after": ["a"], "exec": {"argv": ["echo", "hi"]}}]
    (tmp_path / "job").write_text("".join(json.dumps(line) + "\n" for line in lines))
    job = cluster.submit_file(tmp_path / "job", name)
    assert job.wait().done == 2 and job.log("b").stdout == b"hi\n"
    with pytest.raises(RuntimeError):
        job.submit(abs, 1)
    (tmp_path / "job").write_text((tmp_path / "job").read_text(), encoding="utf-16")
    with pytest.warns(UserWarning, match="nothing ran"):
        assert cluster.submit_file(tmp_path / "job", name).wait().done == 2


WAITS = {
    "result": "future.result()",
    "exit": "pass",
    "wait": "job.wait()",
    "mail": "client.mailbox('silent').receive()",
}


@pytest.mark.parametrize("wait", WAITS)
@pytest.mark.parametrize("is_named", [False, True])
def test_ctrl_c_cancels_a_job_unless_it_has_a_name(cluster, name, wait, is_named):
    source = f"""
        import signal, time, tablestack
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = tablestack.Client()
        with client.executor({name if is_named else None!r}) as job:
            future = job.submit(time.sleep, 1000)
            print(job.name)
            {WAITS[wait]}
    """
    with program(source) as process:
        job = process.stdout.readline().strip()
        until(lambda: scalar(cluster, f"select count(*) from leases where job = '{job}'"))
        process.send_signal(signal.SIGINT)
        assert process.communicate()[1].endswith("KeyboardInterrupt\n")
    states = cluster.query(f"select state from jobs where job = '{job}'")["state"].to_pylist()
    assert states == ["running"] * is_named
    if is_named:
        cluster.attach(job).shutdown(cancel_futures=True)
