"""An export whose last request comes when its task, or even its job, is long over."""

import contextlib
import fcntl
import os
import signal
import subprocess

import pytest
from conftest import eventually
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


def test_a_later_job_removes_the_draft_of_an_export_that_is_about_to_rename_it(bare, disk):
    outputs, flags = {"out": disk / "out"}, ("--slots=1", f"--outside={disk.url}")

    def drafts():
        with contextlib.suppress(FileNotFoundError):
            return {it.read_bytes() for it in disk.path.glob(".tablestack-draft-*")}

    def tickets():
        return bare.sql("select count(*) from files where path like '/.outside/tickets/%'") != [["0"]]

    # Exports take this lock for their last step.
    fcntl.flock(folder := os.open(disk.path, os.O_RDONLY), fcntl.LOCK_EX)
    workers = [subprocess.Popen(bare.command("worker", "--name=one", *flags))]
    try:
        old = submit(bare, [task("t", "echo old >out", outputs=outputs)])
        eventually(tickets)
        assert drafts() == {b"old\n"}
        workers.append(subprocess.Popen(bare.command("worker", "--name=two", *flags)))
        new = submit(bare, [task("t", "echo new >out", outputs=outputs)])
        eventually(lambda: drafts() == {b"new\n"})
        fcntl.flock(folder, fcntl.LOCK_UN)
        for job in old, new:
            bare("job", "wait", job)
    finally:
        os.close(folder)
        for worker in workers:
            worker.kill()
    assert (disk.get("out"), drafts(), tickets()) == (b"new\n", set(), False)
