"""Snapshots, through the command line, psql and psycopg."""

import subprocess
from functools import partial

import psycopg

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
LISTED_ERRORS = (psycopg.errors.CannotConnectNow, psycopg.errors.SerializationFailure)


class StoreFailed(Exception):
    """The statement ended in one of the errors that are listed for that, or lost its connection."""


def test_invariants_hold_across_tables(cluster):
    def ask(turn):
        name, rows = list(INVARIANTS.items())[turn % len(INVARIANTS)]
        assert cluster.value(f"select count(*) from {rows}") == 0, name

    storm(cluster, ask, least=3 * len(INVARIANTS))
    assert cluster.value("select count(*) from files") > 1000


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
            assert any(it in done.stderr for it in ["57P03", "40001", "connection"]), done.stderr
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
