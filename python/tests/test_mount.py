"""Functions that write through a mount."""

import mmap
import os
import subprocess
import sys
import time

import pytest

import tablestack
from tablestack.local import find_program


@pytest.fixture(scope="module")
def mounted(tmp_path_factory):
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("there is no /dev/fuse")
    folder, scratch = tmp_path_factory.mktemp("mount"), tmp_path_factory.mktemp("scratch")
    with tablestack.LocalCluster(stores=1, interpreters=1, partitions=2) as cluster:
        command = ["env", f"TABLESTACK_CLUSTER={cluster.access_file}", str(find_program())]
        with subprocess.Popen([*command, "mount", folder, "--scratch", scratch]) as mount:
            try:
                while not folder.is_mount():
                    assert mount.poll() is None
                    time.sleep(0.05)
                yield cluster, folder, [*command, "fs"]
            finally:
                mount.kill()
                subprocess.run(["fusermount3", "-uqz", folder], check=False)


def test_a_map_that_a_function_keeps_is_saved_with_each_task(mounted, tmp_path):
    cluster, folder, fs = mounted

    def fill(byte):
        if not hasattr(sys, "pages"):
            with open(folder / "mapped", "w+b") as file:
                file.truncate(8192)
                sys.pages = mmap.mmap(file.fileno(), 8192)
        sys.pages[:] = byte * 8192

    with cluster.executor() as executor:
        for letter in "abc":
            executor.submit(fill, letter.encode()).result()
            subprocess.run([*fs, "get", "/mapped", tmp_path / letter], check=True)
            assert (tmp_path / letter).read_text().count(letter) == 8192


def test_a_function_that_drops_the_error_of_a_close_fails(mounted, tmp_path):
    cluster, folder, fs = mounted
    os.mkfifo(gate := tmp_path / "gate")

    def write():
        file = open(folder / "out", "w")
        file.write("result")
        gate.read_text()
        del file

    with cluster.executor() as executor:
        future = executor.submit(write)
        with open(gate, "w"):
            subprocess.run([*fs, "rm", "/out"], check=True)
        with pytest.raises(tablestack.TaskFailed, match="could not save"):
            future.result()


def test_fsspec_takes_a_link_neither_for_an_empty_file_nor_for_an_empty_directory(mounted):
    cluster, folder, _ = mounted
    files = cluster.files
    files.pipe("/linked/real/empty", b"")
    (folder / "linked/link").symlink_to("real")
    assert files.ls("/linked", detail=False) == ["/linked/link", "/linked/real"]
    assert (files.size("/linked/real/empty"), files.size("/linked/link")) == (0, None)
    assert files.du("/linked") == 0
    for look, below in (files.cat, ""), (files.find, ""), (files.glob, "/*"), (files.exists, "/empty"):
        with pytest.raises((OSError, tablestack.Error), match="is a symbolic link"):
            look(f"/linked/link{below}")
    files.rm("/linked/link")
    assert files.find("/linked") == ["/linked/real/empty"]


def test_a_put_of_a_tree_replaces_a_link(mounted, tmp_path):
    cluster, folder, fs = mounted
    cluster.files.mkdir("/run")
    (folder / "run/latest").symlink_to("other")
    for name in "latest", "other":
        (tmp_path / name).write_text(name)
    subprocess.run([*fs, "put", "--recursive", tmp_path, "/run"], check=True)
    assert cluster.files.cat("/run/*") == {"/run/latest": b"latest", "/run/other": b"other"}


def test_an_idle_interpreter_lets_a_mount_end(mounted, tmp_path):
    cluster, _, fs = mounted
    with subprocess.Popen([*fs[:-1], "mount", tmp_path]) as mount:
        try:
            while not tmp_path.is_mount():
                assert mount.poll() is None
                time.sleep(0.05)
            with cluster.executor() as executor:
                executor.submit(abs, 1).result()
            mount.terminate()
            assert mount.wait(120) == 0
        finally:
            mount.kill()
