"""Temporary outputs of functions and programs."""

import fsspec
import pytest

import tablestack


def test_a_temporary_file_waits_for_readers_that_are_added_or_spawned(cluster):
    def read(more):
        task = tablestack.current_task()
        if more:
            task.options(reads=["/temporary/part"]).spawn(read, more - 1)
        with task.open("/temporary/part") as file:
            return file.read()

    def write():
        tablestack.current_task().write("/temporary/part", b"part")

    with cluster.executor() as job:
        written = job.options(temporary=["/temporary/part"]).submit(write)
        written.result()
        assert job.options(reads=["/temporary/part"]).submit(read, 0).result() == b"part"
        job.options(reads=["/temporary/part"]).submit(read, 5)
    assert not cluster.files.exists("/temporary/part")


def test_a_program_deletes_files(cluster):
    cluster.files.pipe("/deleted/old", b"old")
    with cluster.executor() as job:
        outputs = {"new": "/deleted/new"}
        job.options(temporary=["/deleted/new"]).run(
            ["touch", "new"], outputs=outputs, deletes=["/deleted/old"]
        )
    assert cluster.files.ls("/deleted") == []


def test_a_function_cannot_declare_a_strangers_file(cluster):
    cluster.files.pipe("/precious/data", b"data")
    with cluster.executor() as job, pytest.raises(tablestack.Error, match="has not written it"):
        job.options(temporary=["/precious/data"]).submit(int).result()
    assert cluster.files.cat("/precious/data") == b"data"


def test_a_temporary_file_waits_for_a_function_that_may_spawn_its_reader(cluster, name):
    def write():
        tablestack.current_task().write(f"/{name}/part", b"part")

    def read():
        task = tablestack.current_task()
        task.write(f"/{name}/copy", task.read(f"/{name}/part"))

    def plan():
        task = tablestack.current_task()
        assert fsspec.filesystem("tablestack").exists(f"/{name}/go")
        task.options(reads=[f"/{name}/part"]).spawn(read)

    job = cluster.executor()
    job.options(after=[job.options(temporary=[f"/{name}/part"]).submit(write)]).submit(plan)
    assert job.wait().state == "failed"
    cluster.files.pipe(f"/{name}/go", b"")
    job.retry()
    assert job.wait().state == "done"
    assert cluster.files.cat(f"/{name}/copy") == b"part"
    assert not cluster.files.exists(f"/{name}/part")


def test_a_function_cannot_pass_off_another_jobs_output_as_its_temporary(cluster, name):
    with cluster.executor() as job:
        job.run(["sh", "-c", "printf kept > out"], outputs={"out": f"/{name}/result"}).result()
    with cluster.executor() as job, pytest.raises(tablestack.Error, match="has not written it"):
        job.options(temporary=[f"/{name}/scratch"]).submit(
            lambda: tablestack.current_task().rename(f"/{name}/result", f"/{name}/scratch")
        ).result()
    assert cluster.files.cat(f"/{name}/result") == b"kept"


def test_no_other_job_reads_a_temporary_file_that_has_moved(cluster, name):
    old, new = f"/{name}/work", f"/{name}/done"

    def read_if_possible():
        try:
            return fsspec.filesystem("tablestack").cat_file(f"{new}/part")
        except OSError:
            return None

    writer, reader = cluster.executor(), cluster.executor()
    write = writer.options(temporary=[f"{old}/part"])
    write.submit(lambda: tablestack.current_task().write(f"{old}/part", b"x")).result()
    writer.submit(lambda: tablestack.current_task().rename(old, new)).result()
    assert writer.submit(read_if_possible).result() == b"x"
    for future in [reader.submit(read_if_possible), reader.run(["cat", "in"], inputs={"in": f"{new}/part"})]:
        assert "is a temporary output" in str(future.exception())
    with pytest.raises(PermissionError):
        cluster.files.pipe(f"{new}/part", b"mine")
    assert (writer.wait().state, reader.wait().state) == ("done", "failed")
    assert cluster.files.find(new) == []


@pytest.mark.parametrize("skips", [False, True])
def test_a_function_replaces_the_temporary_folder_of_a_failed_job(cluster, name, skips):
    def write(*names):
        files = fsspec.filesystem("tablestack")
        files.makedirs(f"/{name}/parts", exist_ok=True)
        for path in [f"/{name}/parts/{it}" for it in names]:
            if not (skips and files.exists(path)):
                tablestack.current_task().write(path, b"")

    def run(names, script):
        job = cluster.executor(reuse=True)
        writer = job.options(temporary=[f"/{name}/parts"]).submit(write, *names)
        files = {"inputs": {"in/": f"/{name}/parts"}, "outputs": {"out": f"/{name}/out"}}
        job.options(after=[writer]).run(["sh", "-c", script], **files)
        return job.wait().state

    assert run("ab", "false") == "failed"
    assert run("bc", "ls in >out") == ("failed" if skips else "done")
    assert skips or cluster.files.cat(f"/{name}/out") == b"b\nc\n"
    assert cluster.files.exists(f"/{name}/parts") == skips


def test_a_takeover_spares_what_an_unrelated_job_is_given(cluster, name):
    def pipeline(reader):
        job, part = cluster.executor(reuse=True), f"/{name}/part"
        writer = job.options(temporary=[part]).run(["touch", "out"], outputs={"out": part})
        job.options(after=[writer]).run([reader], inputs={"in": part})
        return job.wait().state

    assert pipeline("false") == "failed"
    other = cluster.executor(reuse=True, given=[f"/{name}/index"])
    assert pipeline("true") == "done"
    with cluster.executor() as job:
        job.run(["touch", "out"], outputs={"out": f"/{name}/index"})
    other.run(["true"], inputs={"in": f"/{name}/index"})
    assert other.wait().state == "done"


def test_a_takeover_spares_a_job_that_works_elsewhere(cluster, name):
    with cluster.executor() as first:
        first.run(["touch", "out"], outputs={"out": f"/{name}/a/part"})
    other = cluster.executor(reuse=True)
    with cluster.executor(reuse=True) as taker:
        taker.options(temporary=[f"/{name}/a/part"]).run(["touch", "out"], outputs={"out": f"/{name}/a/part"})
    with cluster.executor() as job:
        job.run(["touch", "out"], outputs={"out": f"/{name}/ref/index"})
    other.run(["true"], inputs={"in": f"/{name}/ref/index", "all/": f"/{name}/ref"})
    other.submit(lambda: fsspec.filesystem("tablestack").exists(f"/{name}/a/other"))
    assert other.wait().state == "done"


@pytest.mark.parametrize("way", ["folder", "folder above", "listing", "lookup"])
def test_the_middle_of_three_runs_reads_no_folder_that_the_last_has_emptied(cluster, name, way):
    part = f"/{name}/parts/a"
    with cluster.executor() as first:
        first.run(["touch", "out"], outputs={"out": part})
    middle = cluster.executor(reuse=True)
    middle.run(["touch", "out"], outputs={"out": part}).result()
    middle.run(["touch", "out"], outputs={"out": f"/{name}/parts/b"}).result()
    with cluster.executor(reuse=True) as last:
        last.options(temporary=[part]).run(["touch", "out"], outputs={"out": part})
    if way == "listing":
        reader = middle.submit(lambda: fsspec.filesystem("tablestack").ls(f"/{name}/parts"))
    elif way == "lookup":
        reader = middle.submit(lambda: fsspec.filesystem("tablestack").exists(part))
    else:
        reader = middle.run(["true"], inputs={"in/": f"/{name}/parts" if way == "folder" else f"/{name}"})
    assert "which a later job may have changed" in str(reader.exception())
    assert middle.wait().state == "failed"


@pytest.mark.parametrize("way", ["middle job", "folder", "listing", "lookup"])
def test_a_job_that_has_lost_an_output_to_a_takeover_reads_no_other_state(cluster, name, way):
    part = f"/{name}/parts/a"
    first, middle = cluster.executor(), cluster.executor()
    first.run(["touch", "out"], outputs={"out": part}).result()
    with cluster.executor(reuse=True) as taker:
        taker.options(temporary=[part]).run(["touch", "out"], outputs={"out": part})
    if way == "middle job":
        middle.run(["touch", "out"], outputs={"out": part}).result()
        reader = first.run(["true"], inputs={"in": part})
    elif way == "folder":
        reader = first.run(["true"], inputs={"in/": f"/{name}/parts"})
    elif way == "listing":
        reader = first.submit(lambda: fsspec.filesystem("tablestack").ls(f"/{name}/parts"))
    else:
        reader = first.submit(lambda: fsspec.filesystem("tablestack").exists(part))
    assert "which a later job may have changed" in str(reader.exception())
    assert (first.wait().state, middle.wait().state) == ("failed", "done")
