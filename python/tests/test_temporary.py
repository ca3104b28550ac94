"""Temporary outputs of functions and programs."""

import fsspec
import pytest
from helpers import scalar, until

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


def test_a_temporary_file_stays_for_a_reader_outside_its_jobs_partitions(tmp_path):
    paths = [f"/wanted/{number}" for number in range(8)]

    def write():
        for path in [*paths, "/unwanted"]:
            tablestack.current_task().write(path, b"x")

    with tablestack.LocalCluster(stores=1, partitions=32) as cluster:
        writer, reader = cluster.executor(), cluster.executor()
        writer.options(temporary=[*paths, "/unwanted"]).submit(write).result()
        gate = reader.run(["sh", "-c", f"until test -e {tmp_path}/gate; do sleep 0.1; done"])
        for path in paths:
            reader.options(after=[gate]).run(["cat", "in"], inputs={"in": path})
        until(lambda: scalar(cluster, "select count(*) from tasks") == len(paths) + 2)
        assert writer.wait().state == "done"
        (tmp_path / "gate").touch()
        assert cluster.files.find("/") == paths
        assert reader.wait().state == "done"
