"""The runbook's rolling upgrade, from a real build of the last release. `scripts/old-release` makes that."""

import os
import random
from pathlib import Path

import pytest

from harness import TABLESTACK, Cluster, storm, until

OLD = os.environ["OLD_RELEASE"]
SIZES = [10, 9000, 300_000, 1_500_000]


def text_of(turn):
    return random.Random(turn).randbytes(SIZES[turn % len(SIZES)]).hex()


def assert_has(cluster, turns):
    client = cluster.client()
    for turn in turns:
        assert client.files.cat_file(f"/saved/{turn}").decode() == text_of(turn)
    got = []
    while len(got) < len(turns):
        with client.mailbox("box").receive(timeout=30) as step:
            got += [int(letter.body) for letter in step.letters]
    assert got[: len(turns)] == turns
    return got


@pytest.mark.skipif(not Path(OLD).exists(), reason="needs scripts/old-release")
@pytest.mark.timeout(900)
def test_a_rolling_upgrade_keeps_all_that_was_saved_and_an_old_backup_restores(unstarted):
    cluster, backup, saved, backed_up = unstarted, unstarted.folder / "backup", [], []
    cluster.program = OLD
    cluster.start()

    def save(turn):
        cluster.run("fs", "put", "-", f"/saved/{turn}", input=text_of(turn))
        cluster.run("mail", "send", "box", turn)
        saved.append(turn)

    def await_saves():
        enough = len(saved) + len(SIZES)
        until(lambda: len(saved) >= enough, "a file of each size is saved")

    def upgrade(cluster, _):
        await_saves()
        backed_up.extend(saved)
        cluster.run("backup", backup)
        cluster.program = TABLESTACK
        for node in cluster.stores + cluster.workers:
            node.stop()
            node.start()
            cluster.await_health()
            await_saves()
        until(lambda: cluster.run("upgrade", check=False).returncode == 0, "the old clients have ended")
        assert cluster.spawn("job", "list", program=OLD).wait() != 0
        await_saves()

    storm(cluster, save, least=1, faults=[upgrade])
    assert assert_has(cluster, saved) == saved
    assert cluster.value("select waiting from mailboxes where mailbox = 'box'") == 0

    (folder := cluster.folder / "new").mkdir()
    new = Cluster(folder).start()
    try:
        new.run("restore", backup)
        assert_has(new, backed_up)
    finally:
        dead = new.close()
    assert dead == []
