"""Restores that are refused or broken off. The histories take backups under faults."""

import random
import time

from harness import UNAVAILABLE, Cluster


def test_a_restore_refuses_damage_and_outlasts_being_broken_off(cluster):
    chance, night, backup = random.Random(1), cluster.night("night", 5000), cluster.folder / "backup"
    large = {f"/large/{n}": chance.randbytes(5_000_000) for n in range(8)}
    cluster.client().files.pipe(large)
    cluster.run("submit", night, "--name=night")
    cluster.run("backup", backup)
    assert cluster.run("restore", backup, check=False).returncode not in (0, UNAVAILABLE)
    cluster.run("job", "cancel", "night")

    (folder := cluster.folder / "new").mkdir()
    new = Cluster(folder).start()
    try:
        for path in chance.sample(
            sorted(it for it in backup.rglob("*") if it.is_file() and it.stat().st_size), 8
        ):
            whole = path.read_bytes()
            at = chance.randrange(len(whole))
            path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
            assert new.run("restore", backup, check=False).returncode != 0, path
            path.write_bytes(whole)
        assert new.run("fs", "ls", "/").stdout == ""

        # Each try lasts longer. What the cluster then serves is nothing, or else the whole backup.
        seconds = 0.05
        while not new.run("--timeout=2", "fs", "ls", "/", check=False).stdout:
            restore = new.spawn("restore", backup)
            time.sleep(seconds := seconds * 1.5)
            restore.kill()
            for store in chance.sample(new.stores, chance.choice([1, 3])):
                store.kill()
                store.start()
            time.sleep(3)
        assert new.client().files.cat(list(large)) == large
        new.run("job", "wait", "night")
        new.run("verify", night, "--name=night", "--allow-reruns")
    finally:
        dead = new.close()
    assert dead == []
