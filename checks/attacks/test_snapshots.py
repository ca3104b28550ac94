"""Snapshots across connections and dead links, the cluster's clock, and the keys that lookups believe."""

import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

YEAR = 365 * 86400
SNAPSHOTS_A_PAIR = 30


@pytest.mark.parametrize("writers", ["one client", "a client each", "a command each"])
def test_what_was_saved_in_order_no_snapshot_shows_out_of_order(unstarted, writers):
    cluster = unstarted.start(6, workers=0, partitions=12)
    first = cluster.client()
    second = first if writers == "one client" else cluster.client()

    def write(pair, seen):
        for n in itertools.takewhile(lambda _: len(seen) < SNAPSHOTS_A_PAIR, itertools.count(1)):
            first.files.pipe_file(f"/d{pair}/file", b"x" * n)
            if writers == "a command each":
                cluster.run("mail", "send", f"box{pair}", n)
            else:
                second.mailbox(f"box{pair}").send(str(n))

    thread = ThreadPoolExecutor(1)
    with psycopg.connect(cluster.sql_url(), autocommit=True) as session:
        for pair in range(10):
            query = f"""select coalesce((select max(size) from files where path = '/d{pair}/file'), 0),
                coalesce((select max(arrived) from mailboxes where mailbox = 'box{pair}'), 0)"""
            seen = {}
            writing = thread.submit(write, pair, seen)
            while not writing.done():
                version, messages = session.execute(query).fetchone()
                seen[version, messages] = version - 1 <= messages <= version
            writing.result()
            assert all(seen.values()), seen


@pytest.mark.parametrize("link", [(0, 1), (0, 2), (1, 2)])
def test_every_store_answers_queries_across_a_dead_link(unstarted, link):
    cluster = unstarted.start(workers=1, cuttable=True)
    cluster.run("run", cluster.night("night", 300))
    sessions = [
        psycopg.connect(cluster.sql_url(), host=cluster.host, port=it.sql_port, autocommit=True)
        for it in cluster.stores
    ]
    with cluster.network.cut(*([cluster.stores[end]] for end in link)):
        time.sleep(3)
        for session in sessions * 3:
            assert session.execute("select count(*) from tasks").fetchone() == (300,)


def test_one_stores_wrong_clock_does_not_outlast_it(cluster):
    library, store = cluster.folder / "clock.so", cluster.stores[0]
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c")], check=True)
    store.kill()
    store.env = {"LD_PRELOAD": str(library), "CLOCK_AHEAD": str(95 * YEAR)}
    store.start().may_end = True
    time.sleep(5)
    store.kill()
    store.env = {}
    store.start()
    cluster.await_health()
    cluster.run("fs", "put", "-", "/file")
    for moment in ["created_at", "now()"]:
        assert cluster.value(
            f"select abs(extract(epoch from {moment}) - {int(time.time())}) < 3600 from files"
        )


ODD_FILES = ["/d/f", "/d/sub/g", "/d_x/f", "/dax/f", "/d%/f", "/D/f", "/d\\/f", "/top", "/d/f "]
ODD_KEYS = ["", "/", "//d", "/d", "/d/", "/d/f", "/d//f", "/d/f/", "/top/", "d", "d/f", "x/d/f", "x/d", "x/"]
ODD_PATTERNS = ["/d_x/%", "/d\\_x/%", "/d%/%", "/d\\%/%", "/d\\\\/%", "/top/%", "d/%", "x/d/%", "%"]


def test_a_lookup_finds_what_a_scan_does_however_odd_its_key(cluster):
    cluster.client().files.pipe(dict.fromkeys(ODD_FILES, b"x"))
    conditions = [f"= '{key}'" for key in ODD_KEYS] + [f"like '{pattern}'" for pattern in ODD_PATTERNS]
    found = 0
    with psycopg.connect(cluster.sql_url()) as session:
        for table, column in itertools.product(["files", "directories"], ["path", "directory"]):
            for condition in conditions:
                by_lookup, by_scan = (
                    sorted(session.execute(f"select path from {table} where {it} {condition}"))
                    for it in [column, f"reverse(reverse({column}))"]
                )
                assert by_lookup == by_scan, (table, column, condition)
                found += len(by_scan)
    assert found >= 40
