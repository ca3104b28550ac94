"""COPY … TO STDOUT gives the bytes that PostgreSQL gives, or fails where that does."""

import os

import psycopg

TEXTS = ["", "plain", "a,b", 'a"b', "a\tb", "a|b", "\n", "\r", "\b\v\f\x01", "\\", "\\.", "\\N", "nil", " é "]
VALUES = ", ".join(f"('{text}')" for text in TEXTS) + ", (null)"
QUERIES = [
    f"select * from (values {VALUES}) t(text)",
    f'select text, length(text) as "a,\tb" from (values {VALUES}) t(text)',
    "select true, 1::int2, 2, 3::int8, -1.50, 0.1::float8, date '2027-01-31', interval '1 mon 2.5 s', null",
    "select timestamp '2027-01-31 01:02:03.5', timestamptz '2027-01-31 01:02:03+02'",
    "select n from generate_series(1, 30000) t(n) order by n",
    "select 1 as n where false",
]
OPTIONS = [
    *("", "(header)", "(delimiter '|', null 'nil')", "with null as ''", "(format binary)", "binary"),
    *("csv", "with csv header", "(format csv, header true, delimiter '|', null 'nil')"),
]
UNREADABLE = ["(format binary, header)", "(delimiter 'a')", "(format csv, null ',')", "(format json)"]


def copy(connection, statement):
    try:
        with connection.cursor() as cursor:
            with cursor.copy(statement) as blocks:
                data = [bytes(block) for block in blocks]
            return data, cursor.rowcount
    except psycopg.DatabaseError:
        return None


ours, theirs = (psycopg.connect(os.environ[name], autocommit=True) for name in ("URL", "POSTGRES"))
for statement in (f"copy ({query}) to stdout {options}" for query in QUERIES for options in OPTIONS):
    expected = copy(theirs, statement)
    assert expected and copy(ours, statement) == expected, statement
fails_late = "copy (select 1 / (n - 29999) from generate_series(1, 30000) t(n)) to stdout"
for statement in [fails_late, *(f"copy (select 1) to stdout {options}" for options in UNREADABLE)]:
    assert copy(ours, statement) is None and copy(theirs, statement) is None, statement
assert copy(ours, "copy nodes (role, node) to stdout csv header") == ([b"role,node\n", b"store,store-1\n"], 1)
for statement in (
    "copy nodes to program 'true'",
    "copy nodes from stdin",
    "copy (delete from nodes) to stdout",
):
    assert copy(ours, statement) is None, statement
assert ours.execute("select 1").fetchall() == [(1,)]
