"""Disks that are not what they seem, and stores that should be gone."""

import random
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import FAILED, UNAVAILABLE, until


@pytest.mark.parametrize("moment", ["never started", "first started", "bootstrapped again"])
@pytest.mark.parametrize("victim", range(3))
def test_no_copy_of_a_disk_outvotes_a_saved_write(unstarted, victim, moment):
    """The write is on `keeper` and `victim` alone. Then the first crashes, and the second loses it."""
    cluster = unstarted.prepare(cuttable=True, partitions=2)
    victim, keeper, outsider = (cluster.stores[(victim + n) % 3] for n in range(3))
    copy = victim.copy_disk()
    if moment == "first started":
        victim.start()
        until(lambda: "listening" in victim.log.read_text(), "it has started")
        victim.kill()
        copy = victim.copy_disk()
    cluster.start(workers=0)

    with cluster.network.cut([outsider], [victim, keeper, None]):
        cluster.run("fs", "put", "-", "/saved", input="saved")
        keeper.kill()
        victim.kill()
    victim.replace_disk(None if moment == "bootstrapped again" else copy)
    if moment == "bootstrapped again":
        for receipt in cluster.folder.glob("*.bootstrapped"):
            receipt.unlink()
        cluster.run("--timeout=2", *victim.arguments, "--bootstrap", check=False)
    victim.start()
    read = cluster.run("--timeout=4", "fs", "get", "/saved", "-", check=False)
    assert read.returncode == UNAVAILABLE or read.stdout == "saved"
    keeper.start()
    cluster.await_health()
    assert cluster.run("fs", "get", "/saved", "-").stdout == "saved"


@pytest.mark.parametrize("part", ["volumes", "blob_logs", "logs", "checkpoints"])
def test_a_copy_whose_parts_are_of_different_moments_catches_up_before_it_votes(cluster, part):
    """As a copy of a running store's folder is. One store at a time gets one, once all vote again."""
    cluster.run("fs", "put", "-", "/early", input="early")
    copies = []
    for store in cluster.stores:
        with store.paused():
            copies.append(store.copy_disk())
    files, content, night = cluster.client().files, random.randbytes(5 << 20), cluster.night("night", 500)
    files.pipe({f"/large/{n}": content for n in range(6)})
    cluster.run("run", night, "--name=night")
    # A partition that has fallen quiet writes a checkpoint.
    time.sleep(7)
    for store, copy in zip(cluster.stores, copies):
        store.stop()
        shutil.rmtree(store.data / part)
        shutil.copytree(copy / part, store.data / part)
        store.start()
        cluster.await_health()
    assert all(files.cat_file(f"/large/{n}") == content for n in range(6))
    cluster.run("verify", night, "--name=night", "--allow-reruns")


@pytest.mark.parametrize(
    "disks", ["intact old empty", "old old old", "never-started never-started never-started"]
)
def test_removed_stores_that_boot_again_serve_nobody(unstarted, disks):
    cluster = unstarted.prepare(partitions=2)
    retired = list(cluster.stores)
    copies = {"never-started": [store.copy_disk() for store in retired], "empty": [None] * 3, "old": []}
    cluster.start(workers=0).run("fs", "put", "-", "/file", input="old")
    for store in retired:
        with store.paused():
            copies["old"].append(store.copy_disk())
    cluster.await_health()
    retired[0].kill()
    copies["intact"] = [retired[0].copy_disk()]
    for _ in range(3):
        cluster.join_store()

    def access_file(name, numbers):
        stores = f"stores = {[cluster.address(number) for number in numbers]}"
        (cluster.folder / name).write_text(re.sub(r"stores = \[[^]]*]", stores, cluster.access.read_text()))
        return cluster.folder / name

    cluster.access, current = access_file("all.toml", range(1, 7)), access_file("current.toml", [4])
    for store in retired:
        cluster.remove_store(store)
    cluster.run("fs", "put", "--force", "-", "/file", input="new")
    for number, (store, disk) in enumerate(zip(retired, disks.split())):
        store.kill()
        store.replace_disk(copies[disk][number])
    for store in retired:
        store.start().may_end = True

    for n in range(40):
        assert cluster.run("fs", "get", "/file", "-").stdout == "new"
        cluster.run("fs", "put", "-", f"/written/{n}")
        assert cluster.value("select count(*) from files") == n + 2
        time.sleep(0.1)
    assert len(cluster.run("--cluster", current, "fs", "ls", "/written").stdout.split()) == 40


def test_a_refill_outlasts_a_new_checkpoint_and_a_crash(unstarted):
    """Later files, and a checkpoint that covers them, leave no trace of the loss near the blob log's end."""
    cluster, early = unstarted.start(workers=0, partitions=1), random.randbytes(1500)
    files, (victim, *others) = cluster.client().files, cluster.stores
    files.pipe_file("/d/early", early)
    # A partition that has fallen quiet writes a checkpoint.
    time.sleep(9)
    await_checkpoints([victim])
    for number in range(30):
        files.pipe_file(f"/d/late-{number}", random.randbytes(15_000))
    # The victim must learn that these are committed, or it could not apply them alone.
    time.sleep(0.5)
    victim.kill()
    (segment,) = [it for it in victim.data.glob("blob_logs/1/*.segment") if early in it.read_bytes()]
    segment.write_bytes(b"")
    manifest = victim.data / "checkpoints/1/manifest"
    old_manifest = manifest.read_bytes()
    with others[0].paused(), others[1].paused():
        victim.start()
        time.sleep(12)
        victim.kill()
    assert manifest.read_bytes() != old_manifest, "it has written no new checkpoint"
    assert early not in segment.read_bytes()
    victim.start()
    cluster.await_health()
    assert early in segment.read_bytes()


def segment_with(store, content):
    """The file of this store's blob logs that holds these bytes, if any does."""
    return next((it for it in store.data.glob("blob_logs/*/*.segment") if content in it.read_bytes()), None)


def zero(store, content):
    """Writes zeros over these bytes, as a copy does that has filled a hole."""
    segment = segment_with(store, content)
    with segment.open("r+b") as file:
        file.seek(segment.read_bytes().index(content))
        file.write(bytes(len(content)))


def await_checkpoints(stores, partition=1):
    """Waits until the partition's checkpoint is newer than its blob log, as it is soon after it falls quiet."""

    def is_saved(store):
        manifest = store.data / f"checkpoints/{partition}/manifest"
        written = max(it.stat().st_mtime_ns for it in store.data.glob(f"blob_logs/{partition}/*.segment"))
        return manifest.exists() and manifest.stat().st_mtime_ns > written

    until(lambda: all(map(is_saved, stores)), "checkpoints cover the blob logs")


def save_early_and_late(cluster):
    """Returns the bytes of a file that lies far from the end of partition 1's blob log, under a checkpoint."""
    files, early = cluster.client().files, random.randbytes(1500)
    files.pipe_file("/d/early", early)
    for number in range(30):
        late = random.randbytes(15_000)
        files.pipe_file(f"/d/late-{number}", late)
    until(lambda: all(segment_with(store, late) for store in cluster.stores), "all stores have the files")
    await_checkpoints(cluster.stores)
    return early


def test_zeros_far_from_a_blob_logs_end_are_refilled(unstarted):
    """No hole and no short file gives them away. One store at a time gets them, once `status` is content."""
    cluster = unstarted.start(workers=0, partitions=1)
    early = save_early_and_late(cluster)
    for store in cluster.stores:
        store.kill()
        zero(store, early)
        store.start()
        cluster.await_health()
    assert cluster.client().files.cat_file("/d/early") == early


def test_a_refill_outlasts_the_silence_of_the_other_stores(unstarted):
    """Without a majority, the map goes on saying that they are up."""
    cluster = unstarted.start(workers=0, partitions=1)
    early, victim = save_early_and_late(cluster), cluster.stores[0]
    for store in cluster.stores:
        store.kill()
    segment_with(victim, early).unlink()
    victim.start()
    time.sleep(25)
    for store in cluster.stores[1:]:
        store.start()
    cluster.await_health()
    assert segment_with(victim, early)


def test_what_a_checkpoints_sender_lacked_is_refilled(unstarted):
    """The receiver cannot reach the one store that has the bytes, until it has the checkpoint."""
    cluster = unstarted.start(workers=0, partitions=1, cuttable=True)
    early = save_early_and_late(cluster)
    sender = cluster.leader_of(1)
    keeper, victim = (store for store in cluster.stores if store is not sender)
    victim.kill()
    victim.replace_disk()
    with cluster.network.cut([keeper], [victim]):
        zero(sender, early)
        victim.start()
        until((victim.data / "checkpoints/1/manifest").exists, "it has the checkpoint")
    cluster.await_health()
    assert segment_with(victim, early)


def test_what_an_entrys_sender_lacked_is_refilled(unstarted):
    """A follower catches up from the log, while the one store that has the bytes is down."""
    cluster = unstarted.start(workers=0, partitions=1, cuttable=True)
    (keeper, victim, sender), files = cluster.stores, cluster.client().files
    # So many small files that the sender has some of their entries only on its disk.
    contents = {f"/many/{n}": random.randbytes(60_000) for n in range(1100)}
    starts = [content[:64] for content in list(contents.values())[::18]]
    with cluster.network.cut([victim], [keeper, sender, None]):
        # After ten seconds the follower would be excused, and could not stand in for the keeper.
        with ThreadPoolExecutor(32) as writers:
            list(writers.map(files.pipe_file, contents, contents.values()))
        keeper.kill()
        for start in starts:
            zero(sender, start)
    # The partition cannot commit this before the follower has caught up.
    files.pipe_file("/later", b"later")
    keeper.start()
    cluster.await_health()
    assert all(segment_with(victim, start) for start in starts)


def test_a_file_that_is_damaged_everywhere_harms_nothing_else(unstarted):
    """Its neighbours in the blob log outlast the replacement of two stores, and a task that reads it ends."""
    cluster = unstarted.start(partitions=1)
    early, files = save_early_and_late(cluster), cluster.client().files
    neighbours = {f"/d/late-{number}": files.cat_file(f"/d/late-{number}") for number in range(30)}
    for store in cluster.stores:
        store.kill()
        zero(store, early)
    for store in cluster.stores:
        store.start()
    cluster.await_health()

    def assert_named_and_never_served():
        def warnings():
            status = cluster.run("status", check=False)
            return status.stdout + status.stderr

        until(lambda: "/d/early" in warnings(), "`status` names the file")
        read = cluster.run("fs", "get", "/d/early", "-", check=False)
        assert (read.returncode, read.stdout) == (FAILED, "")
        assert {path: files.cat_file(path) for path in neighbours} == neighbours

    assert_named_and_never_served()
    readers = [{"id": path, "sim": {"reads": [path]}} for path in ("/d/early", "/d/late-0")]
    assert cluster.run("run", cluster.job_file("readers", readers), check=False).returncode == FAILED
    assert cluster.rows("select id from tasks where state = 'done'") == [{"id": "/d/late-0"}]
    for store in list(cluster.stores[:2]):
        cluster.join_store()
        cluster.remove_store(store)
    cluster.await_health()
    assert_named_and_never_served()
    files.pipe_file("/d/early", early)
    until(lambda: "/d/early" not in cluster.run("status").stderr, "the warning has gone")
    assert files.cat_file("/d/early") == early


@pytest.mark.parametrize("part", ["checkpoints/1/manifest", "checkpoints"])
def test_an_only_copy_is_never_set_aside(unstarted, part):
    """With a part of its folder missing, a lone store serves all that it had or nothing, and spoils nothing."""
    cluster = unstarted.start(1, replicas=1, workers=0, partitions=1)
    early, [store] = save_early_and_late(cluster), cluster.stores
    store.stop()
    (store.data / part).rename(cluster.folder / "missing")
    store.start().may_end = True
    read = cluster.run("--timeout=5", "fs", "stat", "/d/late-29", check=False)
    assert read.returncode in (0, UNAVAILABLE), read.stderr
    store.kill()
    if read.returncode:
        shutil.rmtree(store.data / part, ignore_errors=True)
        (cluster.folder / "missing").rename(store.data / part)
    store.start()
    cluster.await_health()
    assert cluster.client().files.cat_file("/d/early") == early
