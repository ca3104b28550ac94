"""What is special to a shared disk: mounts, rights, locks and times."""

import contextlib
import fcntl
import mmap
import os
import struct
import subprocess

import pytest
from conftest import eventually
from test_tasks import submit, task

needs_root = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="it needs the machine's root"
)


@contextlib.contextmanager
def mounted(*arguments):
    subprocess.run(["mount", *arguments], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", arguments[-1]], check=True)


@contextlib.contextmanager
def worker_of(cluster, folder, *flags):
    worker = subprocess.Popen(cluster.command("worker", f"--outside=file://{folder}", *flags))
    try:
        yield
    finally:
        worker.terminate()
        worker.wait()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("prefix", ["top", "top/point"])
def test_a_mount_point_without_its_disk_is_an_outage(bare, tmp_path, prefix, is_restarted):
    disk, point = tmp_path / "disk", tmp_path / "top/point"
    disk.mkdir()
    point.mkdir(parents=True)
    with contextlib.ExitStack() as workers:
        with mounted("--bind", disk, point):
            workers.enter_context(worker_of(bare, tmp_path / prefix))
            bare.run([task("t", "echo 1 >out", outputs={"out": f"file://{point}/d/first"})])
        if is_restarted:
            workers.close()
            workers.enter_context(worker_of(bare, tmp_path / prefix))
        write = task("w", "echo 2 >out", outputs={"out": f"file://{point}/d/second"})
        name = submit(bare, [write, task("r", "test -s in/d/first", {"in/": f"file://{point}"})])
        for id in "wr":
            eventually(lambda id=id: "no disk is mounted" in bare("task", "log", name, id, code=None))
        with mounted("--bind", disk, point):
            bare("job", "wait", name)
    assert (disk / "d/second").read_text() == "2\n" and not list(point.iterdir())


@needs_root
def test_an_export_keeps_the_owner_the_group_and_the_acl(cluster, disk):
    disk.put("x", b"old")
    file, name = disk.path / "x", "system.posix_acl_access"
    os.chown(file, 4001, 4002)
    # The owner may read and write, and user 4003 may read. The group may not, though the mode shows its bit.
    entries = [(1, 6, -1), (2, 4, 4003), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    os.setxattr(
        file, name, acl := struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
    )
    cluster.run([task("t", "echo new >out", outputs={"out": disk / "x"})])
    now = file.stat()
    assert (now.st_uid, now.st_gid, now.st_mode & 0o777, os.getxattr(file, name)) == (4001, 4002, 0o640, acl)
    assert disk.get("x") == b"new\n"


def test_a_users_lock_on_the_folder_holds_up_no_export(cluster, disk):
    fcntl.flock(folder := os.open(disk.path, os.O_RDONLY), fcntl.LOCK_EX)
    try:
        cluster.run([task("t", "echo 1 >out", outputs={"out": disk / "x"})])
    finally:
        os.close(folder)


@contextlib.contextmanager
def ext4(bare, tmp_path, inode_bytes):
    """Yields a file on a disk of its own, and a function that returns its first byte as a task reads it."""
    image, point = tmp_path / "image", tmp_path / "point"
    point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", str(inode_bytes), image, "32M"], check=True, capture_output=True)

    def read():
        bare.run([task("t", f"head -c 1 in >{tmp_path}/seen", {"in": f"file://{point}/x"})])
        return (tmp_path / "seen").read_bytes()

    with mounted("-o", "loop", image, point), worker_of(bare, point):
        yield point / "x", read


@needs_root
def test_a_task_reads_a_rewritten_file_on_a_disk_that_keeps_whole_seconds(bare, tmp_path):
    with ext4(bare, tmp_path, 128) as (file, read):
        for byte in b"1", b"2", b"3", b"4":
            file.write_bytes(byte * 2_000_000)
            assert read() == byte


@needs_root
def test_a_task_reads_what_was_written_through_a_map(bare, tmp_path):
    with ext4(bare, tmp_path, 256) as (path, read), path.open("w+b") as file:
        file.truncate(2_000_000)
        with mmap.mmap(file.fileno(), 0) as array:
            for byte in b"1", b"2":
                array[:] = byte * len(array)
                assert read() == byte


def test_a_task_reads_what_was_written_through_a_map_on_tmpfs(bare, tmp_path):
    (point := tmp_path / "point").mkdir()
    read = task("t", f"head -c 1 in >{tmp_path}/seen", {"in": f"file://{point}/x"})
    with mounted("-t", "tmpfs", "none", point), worker_of(bare, point), (point / "x").open("w+b") as file:
        file.truncate(2_000_000)
        with mmap.mmap(file.fileno(), 0) as array:
            for byte in b"1", b"2":
                array[:] = byte * len(array)
                bare.run([read])
                assert (tmp_path / "seen").read_bytes() == byte


@pytest.mark.parametrize(("name", "reused"), [("sample", 0), ("copy", 1)])
def test_reuse_notices_a_write_through_a_map_on_tmpfs(bare, tmp_path, name, reused):
    (point := tmp_path / "point").mkdir()
    tasks = [
        task("c", "cp in out", {"in": f"file://{point}/sample"}, {"out": f"file://{point}/copy"}),
        task("r", "cp in out", {"in": f"file://{point}/copy"}, {"out": "/seen"}, "c"),
    ]
    with mounted("-t", "tmpfs", "none", point), worker_of(bare, point):
        (point / "sample").write_bytes(b"1")
        bare.run(tasks)
        assert bare.run(tasks, "--reuse")["reused"] == 3
        # A page that is read first becomes writable without a fault, which would have dated the file.
        with (point / name).open("r+b") as file, mmap.mmap(file.fileno(), 0) as array:
            array[0] += 1
        # A changed copy is made again, so its reader has the bytes that it had.
        assert bare.run(tasks, "--reuse")["reused"] == reused
        assert (
            bare("fs", "get", "/seen", "-") == (point / "sample").read_text() == (point / "copy").read_text()
        )
