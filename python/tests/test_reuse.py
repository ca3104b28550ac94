import concurrent.futures
import json
import subprocess
import sys
import time

import fsspec
import pytest

import tablestack


def copy(submitter, source, target):
    return submitter.run(["cp", "in", "out"], inputs={"in": source}, outputs={"out": target})


def test_programs_are_reused_though_their_ids_are_made_up(cluster, name):
    def run(reuse):
        with cluster.executor(reuse=reuse) as job:
            first = copy(job, f"/{name}/raw", f"/{name}/a")
            # The seal must reach a task whether it is added before or after the first is done.
            if reuse:
                first.result()
            copy(job.options(after=[first]), f"/{name}/a", f"/{name}/b")
            report = job.wait()
        return report.state, report.reused, cluster.files.cat_file(f"/{name}/b")

    cluster.files.pipe_file(f"/{name}/raw", b"one")
    assert [run(False), run(True)] == [("done", 0, b"one"), ("done", 2, b"one")]
    cluster.files.pipe_file(f"/{name}/raw", b"two")
    assert run(True) == ("done", 0, b"two")


def test_a_function_runs_again_with_its_followers_but_the_programs_that_it_spawns_are_reused(
    cluster, name, tmp_path
):
    def prepare(word):
        (tmp_path / "word").write_text(word)
        task = tablestack.current_task()
        task.write(f"/{name}/written", word)
        for number in range(20):
            task.run(["touch", "out"], outputs={"out": f"/{name}/{number}"})

    for word, reuse, reused in [("one", False, 0), ("two", True, 20)]:
        with cluster.executor(reuse=reuse) as job:
            follower = job.options(after=[job.submit(prepare, word)])
            follower.run(["cp", str(tmp_path / "word"), "out"], outputs={"out": f"/{name}/copied"})
            report = job.wait()
        assert (report.state, report.reused) == ("done", reused)
        for file in ["written", "copied"]:
            assert cluster.files.cat_file(f"/{name}/{file}") == word.encode()


def test_a_job_file_reuses_under_a_new_name(cluster, name, tmp_path):
    line = {"id": "a", "exec": {"argv": ["touch", "out"], "outputs": {"out": f"/{name}"}}}
    (file := tmp_path / "job.jsonl").write_text(json.dumps(line))
    assert cluster.submit_file(file, name).wait().reused == 0
    with pytest.raises(tablestack.Error, match="choose another name"):
        cluster.submit_file(file, name, reuse=True)
    assert cluster.submit_file(file, f"{name}-again", reuse=True).wait().reused == 1


def test_a_function_does_not_merge_the_part_of_a_dropped_task(cluster, name):
    def merge():
        files = fsspec.filesystem("tablestack")
        return [files.cat_file(path) for path in files.ls(f"/{name}", detail=False)]

    def run(words):
        with cluster.executor(reuse=True) as job:
            parts = [
                job.run(["sh", "-c", f"printf {it} > out"], outputs={"out": f"/{name}/{it}"}) for it in words
            ]
            return job.options(after=parts).submit(merge).result()

    assert run("ab") == run("ab") == [b"a", b"b"]
    with pytest.raises(tablestack.TaskFailed, match=f"it reads /{name}/b, which an earlier job left"):
        run("a")
    cluster.files.rm(f"/{name}/b")
    assert run("a") == [b"a"]


@pytest.mark.parametrize("walks", [True, False])
def test_a_function_does_not_merge_a_dropped_part_in_a_subfolder(cluster, name, walks):
    top, reference = f"/{name}/parts", f"/{name}/reference/genome"

    def merge():
        files = fsspec.filesystem("tablestack")
        files.ls(f"/{name}")
        paths = files.find(top) if walks else [f"{it}/out" for it in files.ls(top, detail=False)]
        return b"".join(map(files.cat_file, [reference, *paths]))

    def run(words):
        with cluster.executor(reuse=True, given=[reference]) as job:
            parts = [
                job.run(["sh", "-c", f"printf {it} > o"], outputs={"o": f"{top}/{it}/out"}) for it in words
            ]
            return job.options(after=parts).submit(merge).result()

    with cluster.executor() as job:
        job.run(["sh", "-c", "printf : > o"], outputs={"o": reference})
    assert run("ab") == run("ab") == b":ab"
    with pytest.raises(tablestack.TaskFailed, match=f"it reads {top}/a/out, which an earlier job left"):
        run("b")
    cluster.files.rm(f"{top}/a", recursive=True)
    assert run("b") == b":b"


LOOKS = {
    "counts": lambda files, top: len(files.ls(f"{top}/b")),
    "counts folders": lambda files, top: len(files.ls(top)),
    "opens": lambda files, top: files.cat_file(f"{top}/b/out"),
    "asks": lambda files, top: files.exists(f"{top}/b/out"),
}


@pytest.mark.parametrize("look", LOOKS.values(), ids=LOOKS)
def test_a_function_is_not_shown_a_dropped_tasks_output(cluster, name, look):
    def write(word):
        tablestack.current_task().write(f"/{name}/{word}/out", word)

    def run(words):
        with cluster.executor(reuse=True) as job:
            parts = [job.submit(write, it) for it in words]
            return (
                job.options(after=parts)
                .submit(lambda: look(fsspec.filesystem("tablestack"), f"/{name}"))
                .result()
            )

    assert run("ab") == run("ab")
    with pytest.raises(tablestack.TaskFailed, match=f"it reads /{name}/b.*which an earlier job left"):
        run("a")


def test_a_function_reads_another_jobs_output_and_rewrites_its_own(cluster, name):
    def convert():
        files = fsspec.filesystem("tablestack")
        files.pipe_file(f"/{name}/first", files.cat_file(f"/{name}/reference"))

    def finish():
        files = fsspec.filesystem("tablestack")
        files.exists(f"/{name}/second")
        files.pipe_file(
            f"/{name}/second", files.cat_file(f"/{name}/first") + files.cat_file(f"/{name}/reference")
        )

    with cluster.executor() as job:
        job.run(["sh", "-c", "printf r > o"], outputs={"o": f"/{name}/reference"})
    for _ in range(2):
        with cluster.executor(reuse=True, given=[f"/{name}/reference"]) as job:
            job.options(after=[job.submit(convert)]).submit(finish).result()
        assert cluster.files.cat_file(f"/{name}/second") == b"rr"


def test_a_function_that_lists_the_root_may_change_no_file(cluster, name):
    def look(writes):
        count = len(fsspec.filesystem("tablestack").ls("/"))
        if writes:
            tablestack.current_task().write(f"/{name}", str(count))

    with cluster.executor() as job:
        assert job.submit(look, False).exception() is None
        assert "use a folder below it" in str(job.submit(look, True).exception())


@pytest.mark.parametrize("reuse", [False, True])
@pytest.mark.parametrize("later", ["writes", "renames", "runs writes", "writes runs", "writes writes"])
def test_a_job_does_not_read_what_a_later_jobs_function_has_replaced(cluster, name, reuse, later):
    path = f"/{name}/data/x"

    def write(renames):
        task = tablestack.current_task()
        task.write(f"{path}.new" if renames else path, "later")
        if renames:
            task.rename(f"{path}.new", path)

    def runs(job, word):
        return job.run(["sh", "-c", f"printf {word} > out"], outputs={"out": path})

    with cluster.executor(reuse=reuse) as first:
        (writer := runs(first, "first")).result()
        for way in later.split():
            with cluster.executor(reuse=True) as job:
                done = runs(job, "later") if way == "runs" else job.submit(write, way == "renames")
                assert copy(job.options(after=[done]), path, f"/{name}/{job.name}").exception() is None
        after = first.options(after=[writer])
        readers = [
            copy(after, path, f"/{name}/copy"),
            after.run(["true"], inputs={"in/": f"/{name}/data"}),
            after.submit(lambda: fsspec.filesystem("tablestack").cat_file(path)),
        ]
        for reader in readers:
            assert f"it reads {path}, which a later job has replaced" in str(reader.exception())


ASK = "import sys, tablestack; tablestack.Client().attach(sys.argv[1]).future(sys.argv[2]).result()"


def for_file(cluster, job, name, writer):
    deadline = time.monotonic() + 120
    while not cluster.files.exists(f"/{name}/{job.name}"):
        assert time.monotonic() < deadline
        time.sleep(0.01)


WAITS = {
    "result": lambda cluster, job, name, writer: writer.result(),
    "file": for_file,
    "mail": lambda cluster, job, name, writer: cluster.mailbox(job.name).receive(),
    "another program": lambda cluster, job, name, writer: subprocess.run(
        [sys.executable, "-c", ASK, job.name, writer.id], check=True
    ),
}


@pytest.mark.parametrize("wait", WAITS.values(), ids=WAITS)
def test_a_task_that_is_submitted_after_a_wait_does_not_read_a_dropped_output(cluster, name, wait):
    def write(written, job_name):
        task = tablestack.current_task()
        task.write(f"/{name}/{written}", written)
        task.write(f"/{name}/{job_name}", "")
        task.send(job_name, "written")

    def run(written):
        with cluster.executor(reuse=True) as job:
            wait(cluster, job, name, job.submit(write, written, job.name))
            return copy(job, f"/{name}/a", f"/{name}/copy").exception()

    assert [run("a"), run("a")] == [None, None]
    assert f"it reads /{name}/a, which an earlier job left" in str(run("b"))


def test_a_python_job_reads_another_jobs_output_only_if_that_is_given(cluster, name):
    reference = f"/{name}/reference"

    def run(*given):
        with cluster.executor(reuse=True, given=given) as job:
            readers = [
                copy(job, reference, f"/{name}/copy"),
                job.submit(lambda: fsspec.filesystem("tablestack").cat_file(reference)),
                job.options(reads=[reference]).submit(int),
                job.future(
                    job.submit(
                        lambda: copy(tablestack.current_task(), reference, f"/{name}/spawned")
                    ).result()
                ),
            ]
            return [it.exception() for it in readers]

    with cluster.executor() as job:
        job.run(["touch", "out"], outputs={"out": reference})
    for error in run():
        assert f"it reads {reference}, which an earlier job left" in str(error) and "given" in str(error)
    assert run(reference) == [None] * 4


def test_a_spawned_task_does_not_read_what_its_parent_no_longer_writes(cluster, name):
    def spawn(written):
        if written:
            tablestack.current_task().write(f"/{name}/{written}", written)
        return copy(tablestack.current_task(), f"/{name}/a", f"/{name}/copy")

    def run(written):
        with cluster.executor(reuse=True) as job:
            return job.future(job.submit(spawn, written).result()).exception()

    assert [run("a"), run("a")] == [None, None]
    for written in ["b", None]:
        assert f"it reads /{name}/a, which an earlier job left" in str(run(written))


@pytest.mark.parametrize("output", ["out", "out/deep/part"])
def test_a_function_that_skips_its_work_for_an_old_output_is_not_done(cluster, name, output):
    def write(word):
        if not (files := fsspec.filesystem("tablestack")).exists(f"/{name}/out"):
            files.pipe_file(f"/{name}/{output}", word)

    def run(word, *given):
        with cluster.executor(reuse=True, given=given) as job:
            return job.submit(write, word).exception(), cluster.files.cat_file(f"/{name}/{output}")

    assert run(b"old") == (None, b"old")
    assert f"it reads /{name}/out, which an earlier job left" in str(run(b"new")[0])
    assert run(b"new", f"/{name}/out") == (None, b"old")
    cluster.files.rm(f"/{name}/out", recursive=True)
    assert run(b"new") == (None, b"new")


def look_and_write(protocol, folder):
    files = fsspec.filesystem(protocol)
    found = files.exists(folder), files.exists(f"{folder}/out")
    files.makedirs(folder, exist_ok=True)
    files.pipe_file(f"{folder}/out", repr(found).encode())
    return found


def test_a_function_finds_the_old_output_that_it_replaces_as_in_a_process_pool(cluster, name, tmp_path):
    def run(executor, protocol, folder):
        with executor:
            found = executor.submit(look_and_write, protocol, folder).result()
        return found, fsspec.filesystem(protocol).cat_file(f"{folder}/out")

    for exists in [False, True]:
        in_pool = run(concurrent.futures.ProcessPoolExecutor(1), "file", str(tmp_path / name))
        assert run(cluster.executor(reuse=True), "tablestack", f"/{name}") == in_pool
        assert in_pool[0] == (exists, exists)


@pytest.mark.parametrize("waits", [True, False])
@pytest.mark.parametrize("output", ["count", "deep/er/count"])
def test_a_function_is_not_done_with_a_listing_of_its_own_old_output(cluster, name, waits, output):
    own = f"/{name}/{output.split('/')[0]}"

    def count():
        names = len(fsspec.filesystem("tablestack").ls(f"/{name}"))
        tablestack.current_task().write(f"/{name}/{output}", str(names))
        return names

    def run(*given):
        with cluster.executor(reuse=True, given=given) as job:
            return job.options(after=[job.submit(int)] if waits else []).submit(count).result()

    cluster.files.pipe_file(f"/{name}/part", b"")
    assert run() == 1
    with pytest.raises(tablestack.TaskFailed, match=f"it has listed {own}, which an earlier job left"):
        run()
    assert run(own) == 2
    cluster.files.rm(own, recursive=True)
    assert run() == 1


@pytest.mark.parametrize("clears", [True, False])
def test_a_function_lists_what_it_has_written_or_clears_away(cluster, name, clears):
    def write():
        files = fsspec.filesystem("tablestack")
        if clears:
            files.rm(files.ls(f"/{name}", detail=False))
        files.pipe_file(f"/{name}/out", b"new")
        return files.ls(f"/{name}", detail=False)

    cluster.files.pipe_file(f"/{name}/{'old' if clears else 'kept'}", b"")
    for _ in range(2):
        with cluster.executor(reuse=True) as job:
            assert len(job.options(after=[job.submit(int)]).submit(write).result()) == 2 - clears
