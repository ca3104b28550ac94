"""asyncpg gets the same from the SQL port as from $POSTGRES.

It asks for each parameter's type, and then sends and reads all values in binary.
"""

import asyncio
import os
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import asyncpg

TWENTY = "generate_series(1, 20) g(n)"
NOON = datetime(2027, 3, 4, 12, 0, 0, 250, timezone(timedelta(hours=9)))
NUMBERS = [
    "0",
    "0.00",
    "-0.5",
    "1.50",
    "10000",
    "1e8",
    "1e-9",
    "12345.00060",
    "9" * 34,
    "0." + "0" * 39 + "1",
]

QUERIES = [
    *[("select $1::numeric, $1::text, $1 > 1", Decimal(number)) for number in NUMBERS],
    (f"select n from {TWENTY} where n * 0.5 > $1 order by n limit $2 offset $3", Decimal("7.25"), 3, 1),
    ("select extract(epoch from $1::interval) > $2", timedelta(minutes=1), 59),
    ("select $1::interval, $1::text", timedelta(-3, 2, 1)),
    ("select $1::timestamptz, $1::text, $1 - $2::interval", NOON, timedelta(hours=1)),
    ("select $1::timestamp, $2::date + $3::int", datetime(1, 2, 3), date(1999, 12, 31), 1),
    ("select $1 < now(), $2 = true, $3 = 'é'", NOON.replace(year=2001), True, "é"),
    *[("select $1::float8::text", it) for it in [0.1, -0.0, 1e300, 5e-324, float("inf"), float("nan")]],
    ("select $1::int2, $2::int4, $3::int8", -(2**15), -(2**31), -(2**63)),
    ("select $1, coalesce($2, 7)", "it's \\", None),
    (f"select n from {TWENTY} where n >= $1 and n <= $2 and $1 <= $2 order by n", 9, 10),
    (f"select sum(n), avg(n) from {TWENTY} having avg(n) > $1 and count(*) > $2", 10, 10),
    (
        f"select lag(n, $1, $2) over (order by n), ntile($3) over (order by n) from {TWENTY} order by n",
        2,
        0,
        3,
    ),
    ("select round(1.25, $1), substr($2, $3, $4), repeat($2, $3), lpad($2, $4)", 1, "abcd", 2, 5),
    ("select n from generate_series(1, $1) g(n) order by n", 3),
    ("with a as (select $1::int) select $1 > '9'", 10),
]


async def answer(connection, query, *values):
    statement = await connection.prepare(query)
    types = (
        [it.name for it in statement.get_parameters()],
        [it.type.name for it in statement.get_attributes()],
    )
    async with connection.transaction():
        in_parts = [tuple(row) async for row in statement.cursor(*values, prefetch=2)]
    return types, in_parts, [tuple(row) for row in await statement.fetch(*values)]


async def fetching(connection):
    async with connection.transaction(isolation="serializable", readonly=True):
        cursor = await connection.cursor(f"select n from {TWENTY} order by n")
        return [await cursor.fetchrow(), await connection.fetchval("select 0"), await cursor.fetch(99)]


async def answers(*url, **where):
    seen = {}
    # A pool resets a connection each time that it gets the connection back.
    async with asyncpg.create_pool(
        *url, min_size=1, max_size=1, server_settings={"statement_timeout": "50s"}, **where
    ) as pool:
        for case in QUERIES:
            async with pool.acquire() as connection:
                seen[repr(case)] = await answer(connection, *case)
        async with pool.acquire() as connection:
            seen["fetching"] = await fetching(connection)
            await connection.executemany("select $1::int", [[1], [2]])
            await connection.execute("set statement_timeout = '40s'; set statement_timeout = default")
            seen["default"] = await connection.fetchval("show statement_timeout")
            await connection.execute("set statement_timeout = '40s'")
            seen["set"] = await connection.fetchval("show statement_timeout")
        seen["reset"] = await pool.fetchval("show statement_timeout")
    return seen


theirs = asyncio.run(answers(host=os.environ["POSTGRES"].split()[0].removeprefix("host="), user="postgres"))
ours = asyncio.run(answers(os.environ["URL"]))
differences = [
    f"{case}: {ours[case]}, and not {theirs[case]}"
    for case in theirs
    if repr(ours[case]) != repr(theirs[case])
]
assert not differences, "\n".join(differences)
