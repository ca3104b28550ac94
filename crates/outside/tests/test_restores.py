"""A restore sets jobs back, but not what they and later jobs have exported."""

import subprocess

import pytest
from conftest import Cluster, eventually
from test_claims import held
from test_tasks import task


@pytest.mark.parametrize("meanwhile", ["nothing", "its own export", "a later job"])
def test_a_restored_job_replaces_no_later_jobs_object(bare, place, tmp_path, meanwhile):
    def write(cluster, text):
        cluster.run([task("t", f"echo {text} >out", outputs=outputs)])

    outputs, flag = {"out": place / "x"}, f"--outside={place.url}"
    workers = [subprocess.Popen(bare.command("worker", flag))]
    new = Cluster(tmp_path / "new", "--workers=0", "--stores=1")
    try:
        write(bare, "sunday")
        monday, gate = held(bare, tmp_path, "echo monday >out", outputs)
        bare("backup", tmp_path / "backup")
        if meanwhile == "nothing":
            bare("job", "cancel", monday)
            eventually(lambda: bare.sql("select count(*) from leases") == [["0"]])
        gate.touch()
        bare("job", "wait", monday, code=None)
        if meanwhile == "a later job":
            write(bare, "friday")
        new("restore", tmp_path / "backup")
        workers.append(subprocess.Popen(new.command("worker", flag)))
        if meanwhile == "a later job":
            assert "was written after the backup" in new("job", "wait", monday, code=1)
            assert place.get("x") == b"friday\n"
        else:
            new("job", "wait", monday)
            assert place.get("x") == b"monday\n"
        write(new, "afterwards")
        assert place.get("x") == b"afterwards\n"
    finally:
        for worker in workers:
            worker.kill()
        new.down()
