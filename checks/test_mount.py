"""Two mounts, as on two machines."""

import contextlib
import errno
import mmap
import os
import random
import signal
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from harness import faults, storm, until

INSERT = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1], timeout=120, isolation_level=None)
for _ in range(3):
    db.executescript("begin immediate; create table if not exists t(n); insert into t select count(*) from t; commit")
"""


@pytest.fixture
def mounts(cluster):
    with cluster.mounted("here") as here, cluster.mounted("there") as there:
        yield here, there


def race(*calls, losing):
    """Which of the calls succeeded. The others must fail with one of the `losing` errnos."""

    def attempt(call):
        try:
            call()
        except OSError as error:
            assert error.errno in losing, error
            return False
        return True

    with ThreadPoolExecutor(len(calls)) as threads:
        return list(threads.map(attempt, calls))


def test_a_name_has_one_winner_across_machines(cluster, mounts):
    here, there = mounts

    def create(turn):
        calls = [lambda it=it: (it / f"file{turn}").touch(exist_ok=False) for it in mounts]
        assert sum(race(*calls, losing=[errno.EEXIST])) == 1

    def make_directory(turn):
        assert sum(race(*((it / f"folder{turn}").mkdir for it in mounts), losing=[errno.EEXIST])) == 1

    def rename(turn):
        (here / f"source{turn}").write_text("moved")
        calls = [lambda it=it: (it / f"source{turn}").rename(it / f"{it.name}{turn}") for it in mounts]
        won = race(*calls, losing=[errno.ENOENT])
        assert sum(won) == 1 and [(here / f"{it.name}{turn}").exists() for it in mounts] == won

    def remove_directory(turn):
        (here / f"doomed{turn}").mkdir()
        calls = (here / f"doomed{turn}").rmdir, lambda: (there / f"doomed{turn}/new").write_text("saved")
        removed, saved = race(*calls, losing=[errno.ENOTEMPTY, errno.ENOENT])
        assert removed != saved
        assert removed or (here / f"doomed{turn}/new").read_text() == "saved"

    storm(cluster, create, make_directory, rename, remove_directory, least=30, faults=faults.OF_STORES)


def test_random_edits_through_one_mount_show_in_the_other(cluster, mounts):
    here, there = (mount / "edited" for mount in mounts)
    model = bytearray(b"the first version")
    here.write_bytes(model)

    def edit(turn):
        at, new = random.randrange(1, 200_000), random.randbytes(random.randrange(1, 70_000))
        with here.open("r+b") as file:
            if turn % 3 == 0:
                file.seek(at)
                file.write(new)
                model.extend(bytes(max(at - len(model), 0)))
                model[at : at + len(new)] = new
            elif turn % 3 == 1:
                file.truncate(at)
                model[:] = model[:at].ljust(at, b"\0")
            else:
                with mmap.mmap(file.fileno(), 0) as mapped:
                    mapped[at % len(model)] = model[at % len(model)] = new[0]
                    mapped.flush()
        os.utime(here, (turn, turn))
        assert there.read_bytes() == model and there.stat().st_mtime == turn

    def read_after_deleting(turn):
        path, content = mounts[0] / "deleted", random.randbytes(100_000)
        path.write_bytes(content)
        with path.open("rb") as file:
            path.unlink()
            assert file.read() == content

    storm(cluster, edit, read_after_deleting, least=30, faults=faults.OF_STORES)


def test_a_handle_never_acts_on_another_file_that_has_taken_its_path(cluster, mounts):
    here, there = mounts

    def assert_stale(call):
        with pytest.raises(OSError) as raised:
            call()
        assert raised.value.errno == errno.ESTALE

    def write(turn):
        name, way = f"file{turn}", [os.O_APPEND, os.O_TRUNC, 0][turn % 3]
        (here / name).write_text("first")
        handle = os.open(here / name, os.O_WRONLY | way)
        if turn % 2:
            (there / name).rename(there / f"{name}.moved")
        else:
            (there / name).unlink()
        (there / name).write_text("another")
        try:
            os.write(handle, b"draft")
            os.fsync(handle)
        except OSError as error:
            assert error.errno == errno.ESTALE
        finally:
            with contextlib.suppress(OSError):
                os.close(handle)
        assert [(mount / name).read_text() for mount in mounts] == ["another"] * 2

    def stand(turn):
        (here / f"folder{turn}").mkdir()
        (here / f"folder{turn}/file").write_text("first")
        handle = os.open(here / f"folder{turn}", os.O_RDONLY)
        (there / f"folder{turn}").rename(there / f"folder{turn}.moved")
        (there / f"folder{turn}").mkdir()
        (there / f"folder{turn}/file").write_text("another")
        assert_stale(lambda: os.unlink("file", dir_fd=handle))
        assert_stale(lambda: os.mkdir("new", dir_fd=handle))
        os.close(handle)
        assert os.listdir(there / f"folder{turn}") == os.listdir(there / f"folder{turn}.moved") == ["file"]

    storm(cluster, write, stand, least=30, faults=faults.OF_STORES)


def test_updates_under_locks_are_all_kept(cluster, mounts):
    """Each machine has two writers of each kind, since a lock must also inform its holder's neighbours."""
    (mounts[0] / "count").write_text("0")
    done = []

    def count(mount, turn):
        add = "n=$(cat count); echo $((n + 1)) > count"
        subprocess.run(["flock", "lock", "sh", "-ec", add], cwd=mount, check=True)
        done.append("count")

    def insert(turn):
        """In rounds, since SQLite polls for its locks, and a writer that never rests can starve the others."""
        writers = [cluster.spawn("-Sc", INSERT, mount / "db", program=sys.executable) for mount in mounts * 2]
        assert [it.wait() for it in writers] == [0] * 4
        done.extend(["insert"] * 4)

    clients = [insert, *(partial(count, mount) for mount in mounts * 2)]
    storm(cluster, *clients, least=5, faults=faults.OF_STORES)
    assert int((mounts[1] / "count").read_text()) == done.count("count")
    with contextlib.closing(sqlite3.connect(mounts[1] / "db")) as db:
        assert [n for (n,) in db.execute("select n from t")] == list(range(3 * done.count("insert")))


def test_a_tasks_appends_links_and_modes_show_on_another_mount(cluster, mounts):
    here, there = mounts
    start = random.randbytes(3_000_000)

    def build(turn):
        (there / f"{turn}").mkdir()
        (there / f"{turn}/file").write_bytes(start)
        script = f"cd {here}/{turn}; chmod 640 file; echo more >> file; mv file moved; ln -s moved link"
        cluster.run("exec", "--", "sh", "-ec", script)
        assert (there / f"{turn}/link").read_bytes() == start + b"more\n"
        assert (there / f"{turn}/moved").stat().st_mode & 0o777 == 0o640
        assert "link" in cluster.run("fs", "get", f"/{turn}/link", "-", check=False).stderr

    storm(cluster, build, least=5, faults=faults.FAILOVERS)


def test_a_lock_is_lost_with_its_mounts_lease(cluster, mounts):
    here, there = mounts
    frozen = next(it for it in cluster.processes if str(here) in it.args)
    (there / "file").write_text("first")
    script = "exec 9>lock; flock 9; echo; read line; echo stale > new && mv new file"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    holder = cluster.spawn("-ec", script, program="sh", cwd=here, **pipes)
    holder.stdout.readline()
    frozen.send_signal(signal.SIGSTOP)
    subprocess.run(["flock", "lock", "sh", "-ec", "printf second > file"], cwd=there, check=True)
    frozen.send_signal(signal.SIGCONT)
    holder.communicate(b"\n")
    assert holder.returncode != 0 and (there / "file").read_text() == "second"


def test_a_save_outlasts_an_outage_and_a_move_and_a_late_one_yields(cluster, mounts):
    here, there = mounts
    files = cluster.client().files
    late = (here / "late").open("wb", buffering=0)
    late.write(b"late")
    (there / "late").write_text("prompt")
    with pytest.raises(OSError, match="Stale"):
        late.close()
    assert files.cat_file("/late") == b"prompt"

    (here / "old").mkdir()
    file = (here / "old/file").open("wb", buffering=0)
    file.write(b"kept")
    (there / "old").rename(there / "new")
    with cluster.stores[0].paused(), cluster.stores[1].paused(), pytest.raises(OSError, match="Input/output"):
        file.close()
    until(lambda: files.cat_file("/new/file") == b"kept", "the save is made up for")
