"""Restores that go wrong, and what no restore may undo."""

import pytest

from harness import UNAVAILABLE, until


def with_all_stopped(cluster, action):
    for store in cluster.stores:
        store.stop()
    outcome = {store: action(store) for store in cluster.stores}
    for store in cluster.stores:
        store.start()
    return outcome


@pytest.mark.parametrize("restored", [(0, 1, 2), (3, 4, 5)])
def test_a_restore_of_some_folders_serves_no_mixture(unstarted, restored):
    """Three stores of six go back, which have all replicas of some partitions and none of others."""
    cluster = unstarted.start(6, partitions=6)
    cluster.run("fs", "put", "-", "/early", input="early")
    backup = with_all_stopped(cluster, lambda store: store.copy_disk())
    cluster.await_health()
    night = cluster.night("night", 2000)
    cluster.run("run", night, "--name=night")
    for worker in cluster.workers:
        worker.kill()
    back = [cluster.stores[number] for number in restored]
    holders = cluster.rows(f"""select partition_id from replicas where node in {tuple(it.name for it in back)}
        group by 1 having count(*) = 3""")
    assert holders, "no partition goes back"
    later = with_all_stopped(cluster, lambda store: store.copy_disk())
    with_all_stopped(cluster, lambda store: store in back and store.replace_disk(backup[store]))

    for _ in range(5):
        for command in (
            ("sql", "select count(*) from tasks"),
            ("job", "show", "night"),
            ("fs", "mkdir", "/new"),
        ):
            assert cluster.run("--timeout=2", *command, check=False).returncode == UNAVAILABLE, command
    status = cluster.run("status", check=False)
    assert status.returncode == UNAVAILABLE and "different times" in status.stderr

    with_all_stopped(cluster, lambda store: store.replace_disk(later[store]))
    cluster.await_health()
    cluster.run("verify", night, "--name=night", "--allow-reruns")


def test_a_restore_undoes_no_revocation(unstarted):
    """The revoked submitter keeps knocking from before the stores start."""
    cluster = unstarted.start(workers=0)
    access = cluster.issue("submitter", "sam")
    cluster.run("--cluster", access, "fs", "mkdir", "/before")
    backup = with_all_stopped(cluster, lambda store: store.copy_disk())
    cluster.await_health()
    cluster.run("credentials", "revoke", "sam")
    knocks = []

    def restore(store):
        store.replace_disk(backup[store])
        knocks.append(cluster.spawn("--cluster", access, "fs", "mkdir", f"/after-{store.name}"))

    for _ in range(2):
        with_all_stopped(cluster, restore)
        cluster.await_health()
        until(lambda: all(knock.poll() for knock in knocks), "all are turned away")
        assert "revoked" in cluster.run("--cluster", access, "fs", "ls", "/", check=False).stderr
        assert [name.rstrip("/") for name in cluster.run("fs", "ls", "/").stdout.split()] == ["before"]
