"""A parameter has one type in all its uses, and that is the type which it has in $POSTGRES.

psycopg sends a string or None without a type, and any other value with one.
"""

import os

import psycopg

ours, theirs = (psycopg.connect(os.environ[name]) for name in ["URL", "POSTGRES"])
TWENTY = "generate_series(1, 20) g(n)"

ANSWERED = [
    (f"select n from {TWENTY} where n >= $x and n <= $y and $x <= $y order by n", "9", "10"),
    (f"select n from {TWENTY} where n * 1.0 < $x and n * 1.0 >= $x / 2 order by n", "9"),
    ("with a as (select $x::int) select $x > '9'", "10"),
    (
        "with a as (select $x::int), b as (select * from a) select $x > '9' union select false order by 1",
        "10",
    ),
    ("select (with a as (select $x::int) select 1), $x > '9'", "10"),
    ("select $x::float8, $x / 2", "5"),
    ("select round($x, 1), $x / 2 > 0", "12345678901234567.89"),
    ("select round($x, $y)", "12345678901234567.89", "1"),
    ("select $x::date, $y::timestamptz", "2027-01-01 +09", "2027-01-01 -05:30"),
    ("select $x + 1.0, $x / 2", "5"),
    ("select $x::int, $x || 'a'", "05"),
    ("select $x::int / 2, $x", "5"),
    ("select $x::int is null or 1::int8 = $x", None),
    ("select $x::text is null or 'a' = $x", "a"),
    ("select $x::numeric(3, 1)::text", "1.25"),
    ("select now() >= $x::date and now() < $x::date + 1", "2001-01-01"),
    ("select ($x::int + 1::int8), $x << 31", "1"),
    ("select $x::int, $x::int8, $x << 31", "1"),
    ("select $x > $y", 10, "9"),
    ("select $y / $x", 2.0, "5"),
    ("select $x > $y", "10", "9"),
    ("select x > '9' from (select $x as x) s where $x::int > 0", "10"),
    ("select x > $y from (select $x::int as i, $x as x) s", "10", "9"),
    ("select $x > '9', count(*) from generate_series(1, $x) g", "10"),
    ("select n from generate_series($x, $y) g(n) order by n", 100000, "100002"),
    ("select t from generate_series($x::timestamp, '2027-01-03', $y) g(t) order by t", "2027-01-01", "1 day"),
    (f"select $x / 2 from {TWENTY} where n * 1.0 = $x", "5"),
    (f"select $x / 2 from {TWENTY} join (values (5.0)) v(d) on d = $x and n = 1", "5"),
    (f"select n / $x, count(*) from {TWENTY} where n * 1.0 > $x group by n / $x order by 1", "5"),
    (f"select rank() over (order by n * 1.0 + $x), $x / 2 from {TWENTY} order by 1", "5"),
    ("select $x / 2 in (select 0.5 * $x)", "5"),
    ("select $x between 1 and 7.5, $x / 2", "5"),
    (f"select n from {TWENTY} where n > $x order by n limit $x offset $y", "3", "1"),
    (f"select n from {TWENTY} where n in ($x, $y) order by n", "3", "04"),
    (
        f"select string_agg(n::text, $x order by n), percentile_cont($y) within group (order by n) from {TWENTY}",
        ",",
        ".5",
    ),
    (
        f"select lag(n, $x, $y) over (order by n), ntile($x) over (order by n) from {TWENTY} order by n",
        "2",
        "0",
    ),
    (f"select lag(n, $x, $y) over (order by n), ntile($x) over (order by n) from {TWENTY} order by n", 2, 0),
    (f"select sum(n) over w from {TWENTY} window w as (partition by n / $x) order by n", "5"),
    (
        f"select case when n > $x then $y else n end, coalesce($y, n), nullif(n, $x) from {TWENTY} order by 3",
        "9",
        "0",
    ),
    ("select date_trunc($x, timestamptz '2027-03-04 05:06' at time zone $y)", "day", "Asia/Tokyo"),
    ("select $x like $y, $x ~ $y, position($y in $x), trim($y from $x)", "it's", "t"),
    ("values ($x, $y), (1, 'a')", "05", "05"),
    (
        "with recursive r(n) as (select $x::int union all select n + 1 from r where n < $y) select * from r",
        "8",
        "10",
    ),
]
REFUSED = [
    ("select 1.6 < $x::int", "1.5"),
    ("select $x || 'a', $x + 1", "1"),
    ("select $x from missing", "1"),
]


def answer(connection, cursor_name, query, *values):
    query = query.replace("$x", "%(x)s").replace("$y", "%(y)s")
    try:
        with connection.transaction(), connection.cursor(cursor_name) as cursor:
            cursor.execute(query, dict(zip("xy", values, strict=False)))
            return cursor.fetchall(), [column.type_code for column in cursor.description]
    except psycopg.Error as error:
        return error


differences = []
for cursor_name in ["", "named"]:
    for case in ANSWERED:
        got, expected = (answer(connection, cursor_name, *case) for connection in (ours, theirs))
        if got != expected:
            differences.append(f"{case} {cursor_name}: {got!r}, and not {expected!r}")
    for case in REFUSED:
        for connection in (ours, theirs):
            assert isinstance(answer(connection, cursor_name, *case), psycopg.DatabaseError), case
assert not differences, "\n".join(differences)

TEXT, BPCHAR = 25, 1042
assert ours.pgconn.exec_params(b"select 'x' = $1", [b"x "], [BPCHAR]).error_message
for connection in (ours, theirs):
    assert connection.pgconn.exec_params(b"select $1 > 9 and $1 > '9'", [b"10"], [TEXT]).error_message
