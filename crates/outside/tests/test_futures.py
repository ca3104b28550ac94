"""Whoever waits for a program waits for its export."""

import uuid

import pytest
import tablestack

WRITE = ["sh", "-c", "echo new >out"]


@pytest.mark.parametrize("way", ["future", "argument", "id", "attached", "spawned"])
def test_a_function_waits_for_the_export_of_the_program_before_it(cluster, disk, way):
    # No file can take the place of a folder, so the export fails.
    (disk.path / "x").mkdir()
    name, outputs = uuid.uuid4().hex, {"out": disk / "x"}

    def spawn():
        task = tablestack.current_task()
        return task.options(after=[task.run(WRITE, outputs=outputs)]).spawn(len, "")

    with tablestack.Client(cluster.access) as client:
        job = client.executor(name)
        written = job.options(id="w").run(WRITE, outputs=outputs if way != "spawned" else {})
        job.flush()
        if way == "spawned":
            later = job.future(job.submit(spawn).result())
        elif way == "argument":
            later = job.submit(str, written)
        elif way == "attached":
            later = client.attach(name).options(after=[tablestack.TaskId("w")]).submit(len, "")
        else:
            later = job.options(after=[written if way == "future" else tablestack.TaskId("w")]).submit(
                len, ""
            )
        assert isinstance(later.exception(), tablestack.TaskSkipped)
        job.wait()


def test_a_future_that_is_found_by_its_id_ends_with_the_export(cluster, disk):
    (disk.path / "bad").mkdir()
    with tablestack.Client(cluster.access) as client:
        job = client.executor(name := uuid.uuid4().hex)
        for id in "good", "bad":
            job.options(id=id).run(WRITE, outputs={"out": disk / id})
        job.flush()
        for handle in job, client.attach(name):
            assert handle.future("good").result() is None and disk.get("good") == b"new\n"
            assert "bad>export failed" in str(handle.future("bad").exception())
        ended = {it.id: it.exception(timeout=0) is None for it in job.completed()}
        assert ended == {"good": True, "good>export": True, "bad": False, "bad>export": False}
        job.wait()


def test_a_function_lists_no_folder_that_a_later_job_has_replaced(cluster):
    def shards(job, count):
        make = ["sh", "-c", f"mkdir out; cd out; touch $(seq {count})"]
        job.options(id="split").run(make, outputs={"out/": folder}).result()

    def count():
        import fsspec

        return len(fsspec.filesystem("tablestack").ls(folder))

    folder = f"/{uuid.uuid4().hex}"
    with tablestack.Client(cluster.access) as client, client.executor(reuse=True) as earlier:
        shards(earlier, 2)
        with client.executor(reuse=True) as later:
            shards(later, 3)
        assert "which a later job has replaced" in str(earlier.submit(count).exception())
