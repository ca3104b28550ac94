"""A crowd of SQLite's users on two mounts. They come and go, only read or also write, vacuum, and are killed."""

import contextlib
import multiprocessing
import os
import random
import sqlite3
import time

import pytest

from harness import until

COMMITS = 40
# Another machine has the database, or a killed writer has left a journal that a reader may not roll back.
EXCUSED = ("SQLITE_BUSY", "SQLITE_PROTOCOL", "SQLITE_READONLY_ROLLBACK")


def visit(path, log, mode, chance):
    writes = chance.random() < 0.7
    uri = f"file:{path}?mode={'rw' if writes else 'ro'}"
    with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=2, isolation_level=None)) as db:
        time.sleep(chance.choice([0, 0, 0.3]))  # Another machine may save before the first lock.
        db.execute(f"pragma mmap_size={chance.choice([0, 1 << 26])}")
        if writes:
            db.execute(f"pragma journal_mode={mode}")
        for _ in range(chance.choice([1, 1, 3, 6])):
            acknowledged = set(log.read_text().split())
            assert acknowledged <= {id for id, _ in db.execute("select * from t")}
            if writes:
                id = os.urandom(8).hex()
                db.execute(
                    "insert into t values (?, randomblob(?))", (id, chance.choice([10, 5000, 100_000]))
                )
                with log.open("a") as file:
                    file.write(f"{id}\n")
                if chance.random() < 0.15:
                    db.execute(chance.choice(["vacuum", "pragma wal_checkpoint(truncate)"])).fetchall()
            time.sleep(chance.choice([0, 0.05, 0.4]))


def use(path, log, mode, seed):
    chance = random.Random(seed)
    while True:
        try:
            visit(path, log, mode, chance)
        except sqlite3.Error as error:
            assert error.sqlite_errorname.startswith(EXCUSED), error.sqlite_errorname
        time.sleep(chance.expovariate(1 / 1.5))


@pytest.mark.timeout(600)
@pytest.mark.parametrize("mode", ["wal", "wal", "wal", "delete", "persist"])
def test_sqlite_loses_no_commit_and_reads_none_late(cluster, mode, request):
    chance, log = (
        random.Random(request.node.name + os.environ.get("CHECK_SEED", "")),
        cluster.folder / "commits",
    )
    log.touch()
    with cluster.mounted("here") as here, cluster.mounted("there") as there:
        with contextlib.closing(sqlite3.connect(here / "db")) as db:
            db.executescript(f"pragma journal_mode={mode}; create table t(id primary key, pad)")

        def start(n):
            arguments = ((here, there)[n % 2] / "db", log, mode, chance.random())
            (user := multiprocessing.get_context("fork").Process(target=use, args=arguments)).start()
            return user

        def end(user):
            user.kill()
            user.join()
            return user.exitcode == -9

        def replace_one():
            time.sleep(chance.uniform(0, 6))
            assert end(users[n := chance.randrange(4)])
            users[n] = start(n)
            return len(log.read_text().split()) >= COMMITS

        users = list(map(start, range(4)))
        try:
            until(replace_one, f"{COMMITS} commits", 500)
        finally:
            were_sound = list(map(end, users))
        assert all(were_sound)
        with contextlib.closing(sqlite3.connect(there / "db", timeout=60)) as db:
            assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
            assert set(log.read_text().split()) <= {id for (id,) in db.execute("select id from t")}
