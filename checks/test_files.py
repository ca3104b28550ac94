"""Files, through the command line and fsspec."""

import filecmp
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import tablestack

from harness import TABLESTACK, UNAVAILABLE, faults, storm, until

MIB = 1 << 20


def killed_at_random(process, within):
    """Returns its exit code, which is negative if it had not ended by then."""
    time.sleep(random.uniform(0, within))
    process.kill()
    return process.wait()


def random_file(path, mib):
    path.write_bytes(random.randbytes(mib * MIB))
    return path


def test_an_interrupted_put_leaves_a_whole_file_or_none(cluster):
    source, files = random_file(cluster.folder / "source", 3), cluster.client().files
    seen = {"whole": 0, "absent": 0}

    def judge(path, must_exist, may_exist=True):
        try:
            assert files.cat_file(path) == source.read_bytes() and may_exist
            files.rm_file(path)
            seen["whole"] += 1
        except FileNotFoundError:
            assert not must_exist
            seen["absent"] += 1

    def kill(turn):
        put = cluster.spawn("fs", "put", source, f"/killed/{turn}")
        judge(f"/killed/{turn}", must_exist=killed_at_random(put, random.choice([0.02, 0.1, 0.5])) == 0)

    def give_up(turn):
        put = cluster.run("--timeout=1", "fs", "put", source, f"/hasty/{turn}", check=False)
        assert put.returncode in (0, UNAVAILABLE)
        judge(f"/hasty/{turn}", put.returncode == 0, put.returncode == 0 or "may or may not" in put.stderr)
        time.sleep(0.3)

    storm(cluster, kill, give_up, least=20, faults=faults.OF_STORES)
    assert min(seen.values()) >= 3


def test_a_killed_get_leaves_the_whole_file_or_the_old_one(cluster):
    source, target, seen = random_file(cluster.folder / "source", 8), cluster.folder / "target", set()
    cluster.run("fs", "put", source, "/file")

    def get(turn):
        target.write_bytes(b"old")
        code = killed_at_random(cluster.spawn("fs", "get", "/file", target), random.choice([0.02, 0.1, 0.5]))
        is_old = target.read_bytes() == b"old"
        assert code != 0 if is_old else target.read_bytes() == source.read_bytes()
        seen.add(is_old)

    storm(cluster, get, least=30, faults=faults.OF_STORES)
    assert seen == {True, False}


def test_a_listing_is_ordered_and_has_each_lasting_name_once(cluster):
    """Tasks of many groups make the names, so that the directory spreads over the partitions."""
    lasting, files = [f"{n}-stays" for n in range(6000)], cluster.client().files
    writes = [{"path": f"/listed/{name}", "bytes": 0} for name in lasting]
    tasks = [{"id": f"t{n}", "group": f"g{n}", "sim": {"writes": [write]}} for n, write in enumerate(writes)]
    cluster.run("run", cluster.job_file("names", tasks))

    def come_and_go(turn):
        name = f"/listed/{random.randrange(6000)}-passes"
        files.pipe(name, b"")
        files.mv(name, f"{name}-on")
        files.rm_file(f"{name}-on")

    def list_all(turn):
        names = cluster.run("fs", "ls", "/listed").stdout.split()
        assert names == sorted(set(names))
        assert [name for name in names if name.endswith("stays")] == sorted(lasting)

    storm(cluster, come_and_go, list_all, least=20, faults=faults.OF_STORES)


def test_a_transfer_of_400_mib_takes_less_than_150(unstarted):
    cluster = unstarted.start(workers=0)
    source, target = cluster.folder / "source", cluster.folder / "target"
    with source.open("wb") as file:
        file.writelines(os.urandom(MIB) for _ in range(400))
    for verb in [("put", source, "/large"), ("get", "/large", target)]:
        command = ["time", "--format=%M", TABLESTACK, "--cluster", cluster.access, "fs", *verb]
        assert int(subprocess.run(command, check=True, capture_output=True).stderr) << 10 < 150 * MIB
    assert filecmp.cmp(source, target, shallow=False)


def test_deleted_files_and_dead_writers_give_their_disk_back(unstarted):
    cluster = unstarted.start(workers=0)

    def volume_mib():
        volumes = [store.data / "volumes" for store in cluster.stores]
        lines = subprocess.run(["du", "-sm", *volumes], text=True, capture_output=True).stdout.splitlines()
        return [int(line.split()[0]) for line in lines]

    source = random_file(cluster.folder / "source", 50)
    for n in range(4):
        cluster.run("fs", "put", source, f"/doomed/{n}")
    writer = cluster.spawn("fs", "put", "-", "/never", stdin=subprocess.PIPE)
    writer.stdin.write(source.read_bytes() * 2)
    until(lambda: min(volume_mib()) >= 280, "all stores have the bytes")
    writer.kill()
    cluster.run("fs", "rm", "--recursive", "/doomed")
    faults.crash_store(cluster, random.choice)
    until(lambda: max(volume_mib()) <= 10, "the disk has been given back", 120)


def test_one_of_three_clients_wins_a_new_name(cluster):
    clients = [cluster.client().files for _ in range(3)]

    def create(path, rival):
        try:
            with clients[rival].open(path, "xb") as file:
                file.write(b"%d" % rival)
        except FileExistsError:
            return False
        return True

    def race(turn):
        with ThreadPoolExecutor(3) as threads:
            won = list(threads.map(partial(create, f"/prize/{turn}"), range(3)))
        assert sum(won) == 1 and clients[0].cat_file(f"/prize/{turn}") == b"%d" % won.index(True)

    storm(cluster, race, least=50, faults=faults.OF_STORES)


def test_fsspec_leaves_no_half_file_and_takes_no_outage_for_a_missing_one(cluster):
    files, hasty = cluster.client().files, cluster.client(timeout=0.3).files
    paths = [f"/kept/{n}/file" for n in range(4)]
    files.pipe(dict.fromkeys(paths, b"kept"))
    looks = [
        lambda turn: hasty.exists(paths[turn % 4]),
        lambda turn: hasty.glob("/kept/*/file") == paths,
        lambda turn: hasty.find("/kept") == paths,
    ]

    def look(way, turn):
        assert way(turn)

    def abandon(turn):
        with pytest.raises(ZeroDivisionError), files.open(f"/half/{turn}", "wb", block_size=MIB) as file:
            file.write(bytes(turn % 3 * MIB + 1))
            raise ZeroDivisionError
        assert not files.exists(f"/half/{turn}")
        time.sleep(0.2)

    clients = [abandon, *(partial(look, way) for way in looks)]
    storm(cluster, *clients, least=20, faults=faults.OF_STORES, excused=tablestack.Unavailable)
    with cluster.members[0].paused(), cluster.members[1].paused():
        for way in looks:
            with pytest.raises(tablestack.Unavailable):
                way(0)


def test_the_files_of_a_transaction_appear_at_one_instant(cluster):
    """Each turn gives all of them another size. Their directories are at home on several partitions."""
    files, paths = cluster.client().files, [f"/together-{n}/file" for n in range(8)]
    sizes = "select count(*) as files, min(size) as least, max(size) as most from files where path like '/together-%'"

    def write(size, raises=False):
        with files.transaction:
            for path in paths:
                with files.open(path, "wb") as file:
                    file.write(bytes(size))
            if raises:
                raise ZeroDivisionError

    def replace(turn):
        size = turn + 100_000 * (turn % 2)
        write(size)
        with pytest.raises(ZeroDivisionError):
            write(999_999, raises=True)
        assert cluster.rows(sizes) == [{"files": 8, "least": size, "most": size}]

    def look(turn):
        [seen] = cluster.rows(sizes)
        assert seen["files"] == 8 and seen["least"] == seen["most"] != 999_999

    write(0)
    storm(cluster, replace, look, least=20, faults=faults.OF_STORES)


def test_a_killed_copy_of_a_tree_resumes(cluster):
    chance, source = random.Random(1), cluster.folder / "source"
    paths = [f"{n % 5}/{n}" for n in range(30)]

    def change(names):
        for name in names:
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_bytes(chance.randbytes(chance.choice([0, 10, 10, 90_000, 1_200_000])))

    def copy(turn):
        change(chance.sample(paths, 8))
        for command in (("put", source, "/tree"), ("get", "/tree", cluster.folder / "back")):
            killed = cluster.spawn("fs", *command, "--recursive")
            time.sleep(chance.uniform(0, 0.15))
            killed.kill()
            killed.wait()
            cluster.run("fs", *command, "--recursive")
        assert filecmp.cmpfiles(source, cluster.folder / "back", paths, shallow=False)[0] == paths

    change(paths)
    storm(cluster, copy, least=10, faults=faults.OF_STORES)


def test_put_saves_no_mixture_of_a_changing_file(cluster):
    path, files, size = cluster.folder / "changing", cluster.client().files, 40 << 20
    path.write_bytes(bytes(size))
    with path.open("r+b") as file:
        for turn in range(1, 20):
            put = cluster.spawn("fs", "put", "--force", path, "/file")
            time.sleep(turn * 0.01)
            # The start changes first, so no version of the file has a newer end.
            for place in (0, size - 1):
                os.pwrite(file.fileno(), bytes([turn]), place)
            if put.wait() == 0:
                assert files.cat_file("/file", 0, 1) >= files.cat_file("/file", size - 1, size)
    cluster.run("fs", "put", "--force", path, "/file")
