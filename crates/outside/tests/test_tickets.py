"""An export whose last request comes when its task, or even its job, is long over."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import eventually
from test_claims import held as held_program
from test_disks import worker_of
from test_tasks import LARGE, REFUSED, Delayer, submit, task


@pytest.mark.parametrize("size", [1, LARGE])
@pytest.mark.parametrize("meanwhile", ["another attempt", "another job"])
def test_a_late_request_replaces_no_object_that_has_the_old_bytes_again(bare, s3, bucket, size, meanwhile):
    delayer, outputs = Delayer(s3), {"out": bucket / "out"}
    usual = [task("t", f"head -c {size} /dev/zero >out", outputs=outputs)]
    delayed = os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{delayer.server_address[1]}"}
    flags = "--slots=1", "--outside=s3://lab"
    workers = [subprocess.Popen(bare.command("worker", "--name=delayed", *flags), env=delayed)]
    try:
        delayer.released.set()
        # The object is replaced once, so that it has the ETag that it will have again.
        bare.run([task("t", "echo first >out", outputs=outputs)])
        bare.run(usual)
        delayer.released.clear()
        delayer.holds.clear()
        old = submit(bare, [task("t", "echo mistake >out", outputs=outputs)])
        assert delayer.holds.wait(120)
        workers.append(subprocess.Popen(bare.command("worker", "--name=prompt", *flags)))
        if meanwhile == "another attempt":
            workers[0].send_signal(signal.SIGSTOP)
            bare("job", "wait", old)
            assert bucket.get("out") == b"mistake\n"
        else:
            bare.run([task("t", "echo between >out", outputs=outputs)])
        bare.run(usual)
        status = delayer.release()
    finally:
        for worker in workers:
            worker.kill()
        delayer.shutdown()
    assert bucket.get("out") == bytes(size)
    assert status in REFUSED


def test_a_later_job_removes_the_draft_of_an_export_that_is_about_to_rename_it(bare, disk, tmp_path):
    outputs, flags = {"out": disk / "out"}, ("--slots=1", f"--outside={disk.url}")
    source, library = Path(__file__).with_name("hold_renames.c"), tmp_path / "hold.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)

    def drafts():
        with contextlib.suppress(FileNotFoundError):
            return {it.read_bytes() for it in disk.path.glob(".tablestack-draft-*")}

    def tickets():
        return bare.sql("select count(*) from files where path like '/.outside/tickets/%'") != [["0"]]

    held = os.environ | {"LD_PRELOAD": str(library), "RENAME_GATE": str(gate := tmp_path / "gate")}
    workers = [subprocess.Popen(bare.command("worker", "--name=one", *flags), env=held)]
    try:
        old = submit(bare, [task("t", "echo old >out", outputs=outputs)])
        eventually(gate.exists)
        assert tickets() and drafts() == {b"old\n"}
        workers.append(subprocess.Popen(bare.command("worker", "--name=two", *flags)))
        bare.run([task("t", "echo new >out", outputs=outputs)])
        assert drafts() == set()
        gate.unlink()
        assert "a later job has made" in bare("job", "wait", old, code=1)
    finally:
        for worker in workers:
            worker.kill()
    assert (disk.get("out"), drafts(), tickets()) == (b"new\n", set(), False)


@contextlib.contextmanager
def holding_worker(bare, disk, tmp_path, *flags, **variables):
    source, library = Path(__file__).with_name("hold_renames.c"), tmp_path / "hold.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    environment = os.environ | {"LD_PRELOAD": str(library)} | variables
    worker = subprocess.Popen(bare.command("worker", f"--outside={disk.url}", *flags), env=environment)
    try:
        yield
    finally:
        worker.kill()


def test_a_ticket_outlasts_the_removal_of_all_copies(bare, disk, tmp_path):
    outputs, gate = {"out": disk / "out"}, tmp_path / "gate"
    with holding_worker(bare, disk, tmp_path, "--slots=1", RENAME_GATE=str(gate)):
        old = submit(bare, [task("t", "echo old >out", outputs=outputs)])
        eventually(gate.exists)
        bare("fs", "rm", "-r", "/.outside")
        with worker_of(bare, disk.path):
            bare.run([task("t", "echo new >out", outputs=outputs)])
        gate.unlink()
        bare("job", "wait", old, code=1)
    assert disk.get("out") == b"new\n"
    bare("fs", "rm", "-r", "/.outside")
    bare("fs", "stat", "/.outside", code=1)


def test_an_earlier_job_does_not_win_between_a_rename_behind_a_link_and_its_commit(bare, disk, tmp_path):
    (disk.path / "run7").mkdir()
    (disk.path / "latest").symlink_to("run7")
    with worker_of(bare, disk.path, "--slots=1"):
        old, program = held_program(bare, tmp_path, "echo old >out", {"out": disk / "run7/x"})
        gate = tmp_path / "renamed"
        with holding_worker(bare, disk, tmp_path, "--slots=1", RENAMED_GATE=str(gate)):
            new = submit(bare, [task("t", "echo new >out", outputs={"out": disk / "latest/x"})])
            eventually(gate.exists)
            program.touch()
            bare("job", "wait", old, code=None)
            state = f"select state from jobs where job = '{new}'"
            eventually(lambda: gate.unlink(missing_ok=True) or bare.sql(state) != [["running"]])
            bare("job", "wait", new)
    assert disk.get("run7/x") == b"new\n"


def test_a_reader_fails_between_a_later_rename_behind_a_link_and_its_commit(bare, disk, tmp_path):
    (disk.path / "run7").mkdir()
    (disk.path / "latest").symlink_to("run7")
    wait = task("wait", f"touch {tmp_path}/began; until [ -e {tmp_path}/go ]; do sleep 0.05; done")
    read = task("r", "true", {"in": disk / "run7/x"}, after=["w", "wait"])
    write, gate = task("w", "echo old >out", outputs={"out": disk / "run7/x"}), tmp_path / "renamed"
    with worker_of(bare, disk.path, "--slots=1"):
        old = submit(bare, [write, wait | {"after": ["w>export"]}, read])
        eventually((tmp_path / "began").exists)
        with holding_worker(bare, disk, tmp_path, "--slots=1", RENAMED_GATE=str(gate)):
            submit(bare, [task("t", "echo new >out", outputs={"out": disk / "latest/x"})])
            eventually(gate.exists)
            (tmp_path / "go").touch()
            assert "another job is exporting it" in bare("job", "wait", old, code=1)
