"""What a busy cluster holds besides, from format 12 on."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from cluster import Cluster, pattern, summary, until
from contents import program

SHAPE = ["--evict-above=1M"]
EQUIPMENT = ["--memory=8G", "--resource=licence=2"]
ALL_EQUIPMENT = [*EQUIPMENT, "--label=later"]


def add_shared_blobs(cluster: Cluster) -> None:
    """A store that has paused then logs several partitions' entries at once, so their blobs share a file."""
    store = json.loads((cluster.folder / "nodes.json").read_text())[2]["pid"]
    os.kill(store, signal.SIGSTOP)
    try:
        for number in range(16):
            cluster.put(f"/plain/shared/{number}/file", 60_000)
    finally:
        os.kill(store, signal.SIGCONT)
    until(lambda: cluster.attempt("status").returncode == 0)
    until(lambda: list(cluster.folder.glob("store-3/blob_logs/*/*.places")))


def add_files_and_jobs(cluster: Cluster) -> None:
    add_shared_blobs(cluster)
    # These fill many pages, which are evicted.
    writes = [[{"path": f"/old-{number % 8}/{number}", "bytes": 1}] for number in range(1000)]
    tasks = [{"id": f"old/{number}", "sim": {"writes": files}} for number, files in enumerate(writes)]
    cluster.run("run", *cluster.job_file("sim-old", tasks))

    # No worker of the recording has the label, so the temporary output still awaits its reader.
    needs = {"memory_mb": 500, "max_memory_mb": 2000, "resources": {"licence": 2}}
    first = program(
        "make", "true", "/plain/equipped/temporary", temporary=["/plain/equipped/temporary"], **needs
    )
    check = 'test "$TABLESTACK_MEMORY_MB" = 500 || exit 9'
    second = program("use", check, "/plain/equipped/kept", after=["make"], labels=["later"], **needs)
    second["exec"]["inputs"] = {"in": "/plain/equipped/temporary"}
    for name in ("owner", "stranger"):
        cluster.run("credentials", "issue", "submitter", name)
    owner = f"--cluster={cluster.folder / 'owner.toml'}"
    cluster.run("submit", *cluster.job_file("equipped", [first, second]), owner)
    cluster.expected["files"]["/plain/equipped/kept"] = summary(pattern("/plain/sizes/1048577", 70_000))
    until(lambda: cluster.count("tasks where job = 'equipped' and state = 'done'"))
    assert cluster.count("blocks where holders like '%holder-%'")


@contextmanager
def mounted_and_locked(cluster: Cluster) -> Iterator[None]:
    """Makes what only a mount can, and holds locks on two of those files."""
    point = cluster.folder.parent / "mount"
    point.mkdir()
    cluster.spawn("mount", str(point))
    until(point.is_mount)
    descriptors = []
    try:
        folder = point / "unix"
        folder.mkdir()
        folder.chmod(0o1750)
        (folder / "link").symlink_to("../plain/sizes/1")
        os.mkfifo(folder / "pipe")
        (folder / "script").write_bytes(b"#!/bin/sh\n")
        (folder / "script").chmod(0o751)
        os.chown(folder / "script", 1234, 5678)
        pieces = [pattern("appended", size) for size in (2_200_000, 10, 70_000)]
        for piece in pieces:
            with (point / "plain/appended").open("ab", buffering=0) as file:
                file.write(piece)
                os.fsync(file)
        cluster.expected["files"]["/plain/appended"] = summary(b"".join(pieces))
        descriptors = [os.open(point / path, os.O_RDWR) for path in ("plain/appended", "unix/script")]
        fcntl.flock(descriptors[0], fcntl.LOCK_SH)
        fcntl.lockf(descriptors[1], fcntl.LOCK_EX, 4, 2)
        yield
        assert not cluster.children, "the mount must die before it can let go of its locks"
    finally:
        for descriptor in descriptors:
            with suppress(OSError):
                os.close(descriptor)
        subprocess.run(["umount", "--lazy", point], check=False)


def leave_only_a_backup(cluster: Cluster) -> None:
    cluster.run("backup", str(cluster.folder / "backup"))
    # The second backup has packs of both.
    cluster.put("/plain/between-backups", 1_500_000)
    cluster.run("backup", str(cluster.folder / "backup"))
    nodes = [node["name"] for node in json.loads((cluster.folder / "nodes.json").read_text())]
    cluster.down()
    for node in nodes:
        shutil.rmtree(cluster.folder / node)
        for mark in cluster.folder.glob(f"{node}.*"):
            if mark.suffix != ".toml":
                mark.unlink()


def restore(cluster: Cluster) -> None:
    for number in (1, 2, 3):
        config, data = cluster.folder / "store.toml", cluster.folder / f"store-{number}"
        cluster.run("store", f"--config={config}", f"--node={number}", f"--data={data}", "--bootstrap")
    cluster.up()
    cluster.run("restore", str(cluster.folder / "backup"))
