"""What becomes of the cluster's copy of an output, before its export and after it."""

import json
import os
import subprocess
import uuid

import pytest
from conftest import eventually
from test_tasks import LARGE, REFUSED, Delayer, submit, task


def held_reader(cluster, gate, inputs, output):
    wait = task("wait", f"until [ -e {gate} ]; do sleep 0.05; done")
    read = task("read", "find in -type f -exec cat {} + >out", inputs, {"out": output}, ["wait"])
    return submit(cluster, [wait, read])


def test_an_export_frees_the_clusters_copy(bare, bucket):
    worker = subprocess.Popen(bare.command("worker", "--outside=s3://lab"))
    make = f"mkdir d; echo 1 >d/small; head -c {LARGE} /dev/urandom >large"
    tasks = [task("t", make, outputs={"d/": bucket / "d", "large": bucket / "large"})]
    tasks += [task("r", "cat d/* large >out", tasks[0]["exec"]["outputs"], {"out": bucket / "out"}, "t")]
    try:
        bare.run(tasks)
        assert bare.sql("select count(*), sum(size) from files") == [["3", "0"]]
        eventually(lambda: bare.sql("select count(*) from sys.blocks") == [["0"]])
        assert bare.run(tasks, "--reuse")["reused"] == 4
    finally:
        worker.kill()
    assert bucket.get("out") == b"1\n" + bucket.get("large")


def test_an_exported_object_that_was_replaced_is_read_as_it_is_now(cluster, place, tmp_path):
    earlier = held_reader(cluster, tmp_path / "gate", {"in": place / "x"}, place / "seen")
    write = task("w", "echo bad >out", outputs={"out": place / "x"})
    own = submit(cluster, [write, task("r", "grep good in", {"in": place / "x"}, after="w")])
    cluster("job", "wait", own, code=1)
    place.put("x", b"good\n")
    cluster("job", "retry", own)
    (tmp_path / "gate").touch()
    for job in own, earlier:
        cluster("job", "wait", job)
    assert place.get("seen") == b"good\n"


def test_no_other_job_reads_an_output_whose_export_has_failed(cluster, disk, tmp_path):
    disk.put("d/x", b"real\n")
    earlier = held_reader(cluster, tmp_path / "gate", {"in/": disk / "d"}, disk / "seen")
    (disk.path / "d/y").mkdir()
    cluster.run([task("w", "echo never >out", outputs={"out": disk / "d/y"})], code=1)
    (disk.path / "d/y").rmdir()
    (tmp_path / "gate").touch()
    cluster("job", "wait", earlier)
    assert disk.get("seen") == b"real\n"


def test_reuse_notices_an_output_that_another_has_replaced(cluster, disk):
    tasks = [task("t", "echo A >a; echo B >b", outputs={"a": disk / "a", "b": disk / "b"})]
    cluster.run(tasks)
    (disk.path / "b").replace(disk.path / "a")
    disk.put("b", b"B\n")
    (disk.path / "a").chmod(0o600)
    cluster.run(tasks, "--reuse")
    assert (disk.get("a"), (disk.path / "a").stat().st_mode & 0o777) == (b"A\n", 0o600)


@pytest.mark.parametrize("flags", [[], ["--reuse"]])
def test_a_name_that_is_free_outside_may_change_its_kind(cluster, s3, bucket, flags):
    for name in "a", "a/b", "a":
        cluster.run([task("w", "echo 1 >out", outputs={"out": bucket / name})], *flags)
        s3("rm", bucket / name)
    cluster.run([task("w", "echo 1 >out", outputs={"out": bucket / "d/a"})], *flags)
    cluster.run([task("w", "mkdir out; echo 2 >out/a", outputs={"out/": bucket / "d"})], *flags)
    assert bucket.get("d/a") == b"2\n"


def test_an_empty_output_folder_is_made_on_a_disk(cluster, disk):
    cluster.run([task("w", "mkdir out", outputs={"out/": disk / "empty"})])
    assert (disk.path / "empty").is_dir()


@pytest.mark.parametrize("size", [0, 1, 9 * 2**20, LARGE])
def test_a_delayed_export_loses_to_a_later_job_that_restores_the_old_bytes(bare, s3, bucket, size):
    delayer, outputs = Delayer(s3), {"out": bucket / "out"}
    usual = [task("t", f"head -c {size} /dev/zero >out", outputs=outputs)]
    delayed = os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{delayer.server_address[1]}"}
    flags, workers = ("--slots=1", "--outside=s3://lab"), []
    try:
        workers.append(subprocess.Popen(bare.command("worker", "--name=delayed", *flags), env=delayed))
        delayer.released.set()
        bare.run(usual)
        delayer.released.clear()
        delayer.holds.clear()
        old = submit(bare, [task("t", "echo mistake >out", outputs=outputs)])
        assert delayer.holds.wait(120)
        workers.append(subprocess.Popen(bare.command("worker", "--name=prompt", *flags)))
        bare.run(usual)
        assert delayer.release() in REFUSED
        assert "a later job has made" in bare("job", "wait", old, code=1)
    finally:
        for worker in workers:
            worker.kill()
        delayer.shutdown()
    assert bucket.get("out") == bytes(size)


def test_a_reader_that_began_before_the_export_runs_once_and_has_its_lineage(bare, s3, bucket, tmp_path):
    bucket.put("a#1", b"1")
    delayer, result = Delayer(s3), f"/{uuid.uuid4().hex}"
    delayed = os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{delayer.server_address[1]}"}
    worker = subprocess.Popen(bare.command("worker", "--slots=2", "--outside=s3://lab"), env=delayed)
    hold = f"echo >>{tmp_path}/runs; until [ -e {tmp_path}/gate ]; do sleep 0.05; done; cp in out"
    tasks = [
        task("w", "cp in out", {"in": bucket / "a#1"}, {"out": bucket / "mid"}),
        task("r", hold, {"in": bucket / "mid"}, {"out": result}, "w"),
    ]
    try:
        name = submit(bare, tasks)
        eventually((tmp_path / "runs").exists)
        delayer.released.set()
        eventually(lambda: bare.sql("select state from tasks where id = 'w>export'") == [["done"]])
        (tmp_path / "gate").touch()
        bare("job", "wait", name)
        assert bare.run(tasks, "--reuse")["reused"] == 3
        bare.run([task("later", "cp in out", {"in": bucket / "mid"}, {"out": "/later"})])
    finally:
        worker.kill()
        delayer.shutdown()
    assert (tmp_path / "runs").read_text() == "\n"
    for path in result, "/later", bucket / "mid":
        assert bucket / "a#1" in [row["path"] for row in json.loads(bare("fs", "lineage", "--json", path))]
    tainted = json.loads(bare("fs", "lineage", "--json", "--downstream", bucket / "a#1"))
    assert {result, "/later", bucket / "mid"} <= {row["path"] for row in tainted if row["access"] == "wrote"}
    assert bare.sql(
        "select count(*) from sys.lineage_orphans o join lineage l using (record) where task = 'w>export'"
    ) == [["0"]]


def test_an_outage_is_blamed_on_no_worker(cluster, s3, bucket):
    s3.kill()
    try:
        name = submit(cluster, [task(f"w{n}", "echo >out", outputs={"out": bucket / n}) for n in range(12)])
        eventually(lambda: cluster.sql(f"select 1 from attempts where job = '{name}' and outcome <> 'done'"))
    finally:
        s3.start()
    cluster("job", "wait", name)
    explained = json.loads(cluster("job", "explain", name, "--json"))
    own = [it for it in explained["stragglers"] if not it["task"].endswith(">export")]
    assert sum(it["stragglers"] for it in explained["slow_workers"]) == len(own)
