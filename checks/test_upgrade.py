"""The runbook's rolling upgrade, from a real build of the last release. `scripts/old-release` makes that."""

import contextlib
import os
import random
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from harness import TABLESTACK, Cluster, storm, until
from harness.node import Node

OLD = os.environ["OLD_RELEASE"]
WITH_OLD_PACKAGE = {"PYTHONPATH": str(Path(OLD).with_name("package"))}
FUNCTIONS = Path(__file__).with_name("upgrade") / "functions.py"
HOLDER_PORT = 7500
SIZES = [10, 9000, 300_000, 1_500_000]

pytestmark = [
    pytest.mark.skipif(not Path(OLD).exists(), reason="needs scripts/old-release"),
    pytest.mark.timeout(900),
]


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


def add_holder(cluster, number):
    """Each has a host of its own, as the parts of a stripe need."""
    name, host = f"holder-{number}", f"{cluster.host.rpartition('.')[0]}.{number}"
    arguments = ["--cluster", cluster.issue("holder", name), "holder", "--name", name]
    arguments += ["--data", cluster.folder / name, "--address", f"{host}:{HOLDER_PORT}"]
    return Node(cluster, name, arguments).start()


class Mounts:
    """Two that take turns to write, and that are restarted between two turns."""

    def __init__(self, cluster):
        self.cluster, self.turns, self._lock = cluster, [], threading.Lock()
        self._stacks, self._points = [contextlib.ExitStack(), contextlib.ExitStack()], [None, None]

    def restart(self, which, name):
        with self._lock:
            self._stacks[which].close()
            self._points[which] = self._stacks[which].enter_context(self.cluster.mounted(name))

    def use(self, turn):
        with self._lock:
            writer, reader = self._points[turn % 2], self._points[1 - turn % 2]
            (writer / f"mounted-{turn}").write_text(text_of(turn // 2))
            with (writer / "log").open("a") as log:
                print(turn, file=log)
            assert (reader / f"mounted-{turn}").read_text() == text_of(turn // 2)
            self.turns.append(turn)

    def close(self):
        for stack in self._stacks:
            stack.close()


class Functions:
    """Runs one Python program after another, with the old package at first."""

    def __init__(self, cluster, env=WITH_OLD_PACKAGE):
        self.cluster, self.env, self.turns = cluster, env, []

    def run(self, *arguments, on=None):
        env = os.environ | {"TABLESTACK_CLUSTER": str((on or self.cluster).access)} | self.env
        subprocess.run([sys.executable, FUNCTIONS, *arguments], env=env, check=True, timeout=180)

    def use(self, turn):
        self.run("graph", str(turn))
        self.turns.append(turn)


def assert_has_work(cluster, functions, mounted, graphs):
    """Those are the turns that were confirmed. One more of each may have been under way."""
    cluster.add_worker("--label=later")
    functions.run("collect", "spanning", on=cluster)
    files = cluster.client().files
    assert list(map(int, files.cat_file("/log").split()))[: len(mounted)] == mounted
    for turn in mounted:
        assert files.cat_file(f"/mounted-{turn}").decode() == text_of(turn // 2)
    assert len({len(files.ls(f"/totals/{turn}")) for turn in graphs}) == 1


def test_striped_holders_mounts_and_functions_work_through_a_rolling_upgrade(unstarted):
    cluster, backup, backed_up = unstarted, unstarted.folder / "backup", []
    cluster.program = OLD
    cluster.start(workers=0)
    holders = [add_holder(cluster, number) for number in range(1, 8)]
    until(lambda: cluster.value("select count(*) from holders where holder like 'holder-%'") == 7, "holders")
    for _ in range(2):
        cluster.add_worker("--slots=16", env=WITH_OLD_PACKAGE)
    mounts, functions = Mounts(cluster), Functions(cluster)

    def await_turns():
        mounted, graphs = len(mounts.turns) + 2 * len(SIZES), len(functions.turns) + 2
        until(lambda: len(mounts.turns) >= mounted and len(functions.turns) >= graphs, "whole turns", 180)

    def restart(nodes):
        for node in nodes:
            node.stop()
            node.env = {}
            node.start()
            cluster.await_health()

    def striped():
        return {row["volume"] for row in cluster.rows("select volume from volumes where width = 4")}

    def upgrade(cluster, _):
        functions.run("leave", "spanning")
        await_turns()
        until(lambda: cluster.value("select max(width) from volumes") == 4, "the old release has striped")
        backed_up.extend([mounts.turns.copy(), functions.turns.copy()])
        cluster.run("backup", backup)
        cluster.program = TABLESTACK
        # The runbook upgrades the workers first, but a user may have been quicker.
        Functions(cluster, env={}).run("graph", "early")
        # Each kind of process works for a while beside one of its own kind that is older.
        for nodes in cluster.stores, holders, cluster.workers:
            for some in nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]:
                restart(some)
                await_turns()
        functions.env = {}
        before = striped()
        for which in 0, 1:
            mounts.restart(which, f"new-{which}")
            await_turns()
        until(lambda: striped() - before, "this build has striped in the old format")
        until(lambda: cluster.run("upgrade", check=False).returncode == 0, "the old clients have ended")
        before = striped()
        for which in 0, 1:
            mounts.restart(which, f"upgraded-{which}")
        await_turns()
        until(lambda: striped() - before, "this build has striped in its own format")

    with contextlib.closing(mounts):
        for which in 0, 1:
            mounts.restart(which, f"old-{which}")
        storm(cluster, mounts.use, functions.use, least=1, faults=[upgrade])
    assert all(holder.is_running for holder in holders)
    for holder in holders[:2]:
        holder.kill()
    assert_has_work(cluster, functions, mounts.turns, functions.turns)
    letters = cluster.value("select waiting from mailboxes where mailbox = 'totals'")
    assert letters == len(cluster.client().files.find("/totals"))

    (folder := cluster.folder / "new").mkdir()
    new = Cluster(folder).start(workers=0)
    try:
        new.run("restore", backup)
        assert_has_work(new, functions, *backed_up)
    finally:
        dead = new.close()
    assert dead == []
