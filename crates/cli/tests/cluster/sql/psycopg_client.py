"""Uses the cluster at $URL, which is stuck in the job `night`, as a Python program would."""

import os
import threading
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import psycopg


def fails(connection, state, query, parameters=None):
    try:
        connection.execute(query, parameters)
    except psycopg.Error as error:
        assert error.sqlstate == state, (error.sqlstate, error)
    else:
        raise AssertionError(f"{query} did not fail")


def parameters_and_types(connection):
    query = "select id, slots, started_at, error from tasks where job = %s and id = %s and slots >= %s limit %s"
    # From its sixth time, psycopg prepares a query.
    for binary in [False, True] * 5:
        [(task, slots, started_at, error)] = connection.execute(query, ["night", "stuck", 2, 5], binary=binary)
        assert (task, slots, error) == ("stuck", 2, None)
        assert abs(datetime.now(timezone.utc) - started_at) < timedelta(hours=1)
    assert connection.execute("select task from leases where started_at = %s", [started_at]).fetchall() == [("stuck",)]
    assert connection.execute("select count(*) from jobs where submitted_at > now() - %s", [timedelta(days=1)]).fetchone() == (1,)

    values = ("it's \\ a '); drop table tasks; -- é", -(2**40), 1.5, True, None, date(2001, 2, 3), timedelta(1, 2, 3))
    for placeholder in ["%t", "%b"]:
        row = connection.execute("select " + ", ".join(f"{placeholder} as c{n}" for n in range(len(values))), values).fetchone()
        assert row == values, row
    typed = "select 1::int2, 2, 3::int8, -12345.060, 0.00001, 0::numeric, date '1999-02-03', interval '-1 day 2 s'"
    assert connection.execute(typed, binary=True).fetchone() == connection.execute(typed).fetchone()
    assert connection.execute("select %s / 4, 1 + %s", [Decimal("0.1"), "2"]).fetchone() == (Decimal("0.025"), 3)
    exact = Decimal("9007199254740993.25")
    assert connection.execute("select %s + 0", [exact]).fetchone() == (exact,)
    # A statement is described before its parameters are known.
    connection.pgconn.prepare(b"part", b"select date_part($1, now()), extract(year from $2::date)")
    described, sent = connection.pgconn.describe_prepared(b"part"), connection.pgconn.exec_prepared(b"part", [b"epoch", b"2001-02-03"])
    assert [described.ftype(0), described.ftype(1)] == [sent.ftype(0), sent.ftype(1)] == [701, 1700]
    [(_, plan)] = connection.execute("explain select state from tasks where job = %s and id = %s", ["night", "stuck"])
    assert "id=stuck" in plan, plan
    assert sum(1 for _ in connection.cursor().stream("select * from generate_series(1, 30000)")) == 30000


def transactions(url, fresh):
    state = "select state from jobs where job = %s"
    with psycopg.connect(url) as kept:
        assert kept.execute(state, ["night"]).fetchone() == ("running",)
        assert kept.execute("select now()").fetchone() == kept.execute("select now()").fetchone()
        fresh.execute("call cancel_job(%s)", ["night"])
        assert fresh.execute(state, ["night"]).fetchone() == ("cancelled",)
        assert kept.execute(state, ["night"]).fetchone() == ("running",)
        assert kept.execute("select task from leases").fetchall() == [("stuck",)]
        kept.commit()
        assert kept.execute(state, ["night"], prepare=True).fetchone() == ("cancelled",)
        fails(kept, "25006", "delete from tasks where job = %s", ["night"])
        fails(kept, "25P02", "select 1")
        kept.rollback()
        assert kept.execute("select 1").fetchone() == (1,)


def cursors(url):
    with psycopg.connect(url) as connection, connection.cursor("rows") as cursor:
        cursor.execute("select id from tasks where job = %s order by id", ["night"])
        assert cursor.fetchmany(2) == [("align",), ("broken",)]
        assert len(list(cursor)) == 6
    with psycopg.connect(url) as connection, connection.cursor("rows", binary=True) as cursor:
        cursor.execute("select n * 10000000, n = 1, 'x' from generate_series(1::int8, 3) n")
        assert cursor.fetchone() == (10_000_000, True, "x")
        assert connection.execute("fetch 1 from rows").fetchall() == [(20_000_000, False, "x")]
        assert cursor.fetchall() == [(30_000_000, False, "x")]


def cancelling(connection):
    ended = threading.Event()

    def cancel():
        while not ended.wait(0.1):
            connection.cancel()

    threading.Thread(target=cancel).start()
    try:
        connection.execute("select sum(value % 7) from generate_series(1, 9000000000000000)")
    except psycopg.errors.QueryCanceled as error:
        assert "user's request" in str(error), error
    else:
        raise AssertionError("the query ended by itself")
    finally:
        ended.set()


with psycopg.connect(os.environ["URL"], autocommit=True) as connection:
    parameters_and_types(connection)
    transactions(os.environ["URL"], connection)
    cursors(os.environ["URL"])
    cancelling(connection)
