"""Snapshots, through the command line, psql and psycopg."""

import random
import sqlite3
import subprocess
from functools import partial

import psycopg
import pytest

from harness import faults, storm

# Each counts the rows that break it.
INVARIANTS = {
    "a job counts its done tasks": """jobs j left join
        (select job, count(*) as n from tasks where state = 'done' group by job) t on t.job = j.job
        where j.done <> coalesce(t.n, 0)""",
    "a running task has a lease": """tasks t left join leases l on l.job = t.job and l.task = t.id
        where t.state = 'running' and l.task is null""",
    "a lease has a running task": "leases l join tasks t on l.job = t.job and l.task = t.id where t.state <> 'running'",
    "a file's writer is done": "files f join tasks t on t.job = f.job and t.id = f.writer where t.state <> 'done'",
    "a job's files have its bytes": """jobs j left join
        (select job, sum(size) as n from files group by job) f on f.job = j.job
        where j.file_bytes <> coalesce(f.n, 0)""",
    "a file has its blocks": """files f left join
        (select inode, sum(size) as n from blocks group by inode) b on b.inode = f.inode
        where f.size <> coalesce(b.n, 0)""",
    "a file is in a directory": "files f left join directories d on d.path = f.directory where d.path is null",
    "a node has one name": """(select inode from
        (select inode from files union all select inode from directories) group by inode having count(*) > 1)""",
}
LISTED_ERRORS = (
    psycopg.errors.CannotConnectNow,
    psycopg.errors.CrashShutdown,
    psycopg.errors.SerializationFailure,
)


class StoreFailed(Exception):
    """The statement ended in one of the errors that are listed for that, or lost its connection."""


def test_invariants_hold_across_tables(cluster):
    def ask(turn):
        name, rows = list(INVARIANTS.items())[turn % len(INVARIANTS)]
        assert cluster.value(f"select count(*) from {rows}") == 0, name

    storm(cluster, ask, least=3 * len(INVARIANTS))
    assert cluster.value("select count(*) from files") > 1000


# In the dialect that PostgreSQL and SQLite share. `t` and `f` are one job's tasks and files.
QUERIES = [
    "select id, slots, priority from t",
    "select slots, count(*), sum(priority), min(id), count(distinct priority) from t group by slots",
    "select t.slots, count(*), count(f.path), sum(f.size) from t left join f on f.writer = t.id group by 1",
    "select id, path from t full join f on writer = id and size > 100 * slots",
    "select id from t where slots not in (select nullif(size, 2) from f)",
    "select id from t where id not in (select writer from f where size > 50)",
    "select id from t where not exists (select 1 from f where writer = id and size > priority)",
    "select id, (select max(size) from f where writer = id) as most from t",
    "select path, rank() over (partition by directory order by size desc) as place from f",
    "select path, sum(size) over (order by path rows between 2 preceding and current row) as near from f",
    "select size from f except select slots from t union all select priority from t where slots = 3",
    "select distinct size, directory from f order by size desc, directory limit 17 offset 5",
    "select a.path, count(*) from f a join f b on a.size = b.size and a.path < b.path group by 1",
    "select path from f where path like '/known/d1/%' or size between 7 and 70",
]


def test_answers_are_whole_and_those_of_another_database(cluster):
    """The other one's rows come from the job file, and not from the cluster."""
    draw, model, lines = random.Random(6), sqlite3.connect(":memory:", check_same_thread=False), []
    model.executescript(
        "create table t (id, slots, priority); create table f (path, directory, size, writer)"
    )
    for n in range(400):
        task = {"id": f"t{n}", "slots": draw.randint(1, 3), "priority": draw.randint(-3, 3)}
        model.execute("insert into t values (:id, :slots, :priority)", task)
        directory = f"/known/d{n % 7}"
        writes = [{"path": f"{directory}/{n}-{k}", "bytes": draw.randrange(300)} for k in range(n % 3)]
        rows = [(it["path"], directory, it["bytes"], task["id"]) for it in writes]
        model.executemany("insert into f values (?, ?, ?, ?)", rows)
        lines.append(task | {"group": f"g{n}", "sim": {"writes": writes}})
    cluster.run("run", cluster.job_file("known", lines), "--name=known")
    views = (
        "with t as (select * from tasks where job = 'known'), f as (select * from files where job = 'known')"
    )

    def compare(turn):
        query = QUERIES[turn % len(QUERIES)]
        ours = [tuple(row.values()) for row in cluster.rows(f"{views} {query}")]
        assert sorted(ours, key=repr) == sorted(model.execute(query), key=repr), query

    storm(cluster, compare, least=3 * len(QUERIES), faults=faults.OF_STORES)


def test_a_query_sees_all_that_was_acknowledged(cluster):
    files = cluster.client().files

    def write_and_ask(turn):
        files.pipe(f"/seen/{turn % 8}/{turn}", b"x")
        assert cluster.value("select count(*) from files where path like '/seen/%'") == turn + 1

    storm(cluster, write_and_ask, least=20)


def test_a_transaction_and_its_cursor_keep_their_snapshot(cluster):
    count, rows = "select count(*) from files", "select inode from files"

    def by_psycopg(url):
        try:
            with psycopg.connect(url, connect_timeout=5) as connection, connection.cursor("pages") as cursor:
                [before] = connection.execute(count).fetchone()
                cursor.itersize = 500
                return before, len(set(cursor.execute(rows))), *connection.execute(count).fetchone()
        except psycopg.OperationalError as error:
            assert error.sqlstate is None or isinstance(error, LISTED_ERRORS), error
            raise StoreFailed from error

    def by_psql(url):
        script = f"begin; {count};\n\\set FETCH_COUNT 500\n{rows}; {count}; commit;"
        command = ["psql", url, "-XqAt", "--set=ON_ERROR_STOP=1", "--set=VERBOSITY=sqlstate"]
        done = subprocess.run(command, input=script, text=True, capture_output=True)
        if done.returncode != 0:
            assert any(it in done.stderr for it in ["57P02", "57P03", "40001", "connection"]), done.stderr
            raise StoreFailed(done.stderr)
        before, *inodes, after = map(int, done.stdout.split())
        return before, len(set(inodes)), after

    def compare(way, turn):
        before, fetched, after = way(cluster.sql_url())
        assert before == fetched == after
        counts.add(before)

    counts, clients = set(), [partial(compare, by_psycopg), partial(compare, by_psql)]
    storm(cluster, *clients, least=10, faults=faults.OF_STORES, excused=StoreFailed)
    assert len(counts) >= 10


def test_a_read_only_transaction_calls_nothing_and_no_setting_is_dropped(cluster):
    cluster.run("exec", "--no-wait", "--name=kept", "--", "sleep", "3600")
    url = cluster.sql_url()
    for opening in "begin read only", "set default_transaction_read_only = on":
        with psycopg.connect(url, autocommit=True) as session:
            session.execute(opening)
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                session.execute("call cancel_job('kept')")
    assert cluster.value("select state from jobs") == "running"
    with psycopg.connect(url, autocommit=True) as session:
        for setting in "timezone = 'Europe/Paris'", "search_path = sys", "client_encoding = 'LATIN1'":
            with pytest.raises(psycopg.DatabaseError):
                session.execute(f"set {setting}")
        session.execute("set statement_timeout = 200")
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("select count(*) from generate_series(1, 100000000000)")
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(url, options="-c timezone=Europe/Paris")
