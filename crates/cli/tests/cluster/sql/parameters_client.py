"""A parameter without a type has one type in all its uses. psycopg sends strings and None so."""

import os

import psycopg

connection = psycopg.connect(os.environ["URL"], autocommit=True)


def answer(query, value):
    try:
        return connection.execute(query, {"x": value}).fetchone()
    except psycopg.Error as error:
        return error.sqlstate


for query, value, expected in [
    ("select %(x)s::float8, %(x)s / 2", "5", "0A000"),
    ("select %(x)s + 1.0, %(x)s / 2", "5", "0A000"),
    ("select %(x)s::int, %(x)s || 'a'", "05", "0A000"),
    ("select %(x)s::int / 2, %(x)s", "5", (2, 5)),
    ("select %(x)s::int is null or 1::int8 = %(x)s", None, (True,)),
    ("select %(x)s::text is null or 'a' = %(x)s", "a", (True,)),
    ("select %(x)s::numeric(3, 1)::text", "1.25", ("1.3",)),
    ("select now() >= %(x)s::date and now() < %(x)s::date + 1", "2001-01-01", (False,)),
    ("select 1.6 < %(x)s::int", "1.5", "22000"),
    ("select (%(x)s::int + 1::int8), %(x)s << 31", "1", (2, -(2**31))),
    ("select %(x)s::int, %(x)s::int8, %(x)s << 31", "1", "0A000"),
]:
    assert answer(query, value) == expected, (query, answer(query, value))

BPCHAR = 1042
assert connection.pgconn.exec_params(b"select 'x' = $1", [b"x "], [BPCHAR]).error_message
