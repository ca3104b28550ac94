"""Sends the same messages to the SQL port and to $POSTGRES, and compares the replies one by one.

$SQL_SEED and $SQL_QUERIES choose the random conversations, and their number.
"""

import os
import random
import socket
import struct

from raw_connection import Connection, message, number


def text(string):
    return string.encode("utf-8", "surrogateescape") + b"\0"


def counted(items):
    return struct.pack("!h", len(items)) + b"".join(items)


def query(statements):
    return message(b"Q", text(statements))


def parse(statement, name="", types=()):
    return message(b"P", text(name) + text(statement) + counted([number(oid) for oid in types]))


def bind(statement="", portal="", values=(), formats=(), results=()):
    formats, results = (counted([struct.pack("!h", code) for code in codes]) for codes in (formats, results))
    values = counted([number(len(value)) + value for value in values])
    return message(b"B", text(portal) + text(statement) + formats + values + results)


def execute(portal="", rows=0):
    return message(b"E", text(portal) + number(rows))


def describe(kind, name=""):
    return message(b"D", text(kind + name))


def close(kind, name=""):
    return message(b"C", text(kind + name))


SYNC = message(b"S", b"")
RUN = bind() + execute() + SYNC
FIVE = "select n from generate_series(1, 5) g(n)"
BEGIN, CURSOR = query("begin"), query(f"begin; declare c cursor for {FIVE}")
RESET = SYNC + query("rollback") + query("deallocate all") + query("select 'the end'")

CONVERSATIONS = [
    [parse("select 1"), SYNC, parse("selec"), SYNC, RUN],
    [parse("select 1", "s"), parse("select 2", "s"), SYNC, bind("s"), execute()],
    [parse("select 1"), query("select 2"), RUN],
    [BEGIN, parse(FIVE), bind(), query("select 2"), execute()],
    [parse("selec"), query("select 1"), parse("select 2"), RUN, query("select 3")],
    [CURSOR, parse("select 9"), bind(portal="c"), SYNC, query("fetch 1 from c")],
    [
        CURSOR,
        parse("fetch 3 from c"),
        bind(portal="p"),
        execute("p", 2),
        query("fetch 1 from c"),
        execute("p"),
    ],
    [
        CURSOR,
        parse("fetch all from c"),
        describe("S"),
        bind(results=[1]),
        describe("P"),
        *[execute(rows=2)] * 4,
    ],
    [CURSOR, describe("P", "c"), execute("c", 2), query("fetch 9 from c; close c; close c")],
    [query("select 'caf\udce9' = 'caf\udce8'"), parse("select '\udce9'"), SYNC],
    [parse("select $1"), bind(values=[b"caf\xe9"]), SYNC, bind(values=[b"a\0b"])],
    [parse("set application_name = 'x'"), bind(), execute(), execute()],
    [parse("select 1", "S"), SYNC, query("deallocate S"), query('deallocate "S"'), describe("S", "S")],
    [parse("select 1"), parse("deallocate all", "s"), bind("s"), execute(), RUN],
    [query("select $1"), query("select * from generate_series(1, $1)"), parse("select $0")],
    [parse("select $1, $2"), bind(values=[b"a", b"b"], formats=[0, 0, 0])],
    [parse("select 1, 2, 3"), bind(results=[0, 1])],
    [describe("X"), SYNC, close("X")],
    [query("start transaction; show timezone")],
    [CURSOR, parse(FIVE), bind(portal="p"), query("close all"), execute("p")],
    [CURSOR, query("close all; fetch 1 from c")],
    [query("reset timezone; set datestyle to default; reset application_name; reset all")],
    *[[query(f"set statement_timeout = '{zero}'"), query(FIVE)] for zero in ["0s", "0 ms", "00"]],
]

STATEMENTS = [
    FIVE,
    FIVE,
    "select 'a', 1.5",
    "",
    "selec",
    "begin",
    "begin",
    "commit",
    "rollback",
    "show timezone",
]
STATEMENTS += [f"declare c cursor for {FIVE}", "fetch 2 from c", "fetch all from c", "deallocate s"]


def draw_conversation(choose):
    def draw():
        statement, name, portal = choose(STATEMENTS), choose(["", "", "s"]), choose(["", "", "p"])
        run = execute(portal, choose([0, 1, 2, 5]))
        whole = parse(statement, name) + bind(name, portal) + describe("P", portal) + run
        parts = [parse(statement, name), bind(name, portal), run, run, whole, whole, whole, query(statement)]
        others = [describe("S", name), describe("P", portal), close("S", name), close("P", portal)]
        # Only inside BEGIN can a cursor be declared here.
        return BEGIN * statement.startswith("declare") + choose(parts + others) + choose([b"", SYNC])

    return [choose([b"", CURSOR]), *[draw() for _ in range(6)]]


class Postgres:
    def __init__(self):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(os.environ["POSTGRES"].split()[0].removeprefix("host=") + "/.s.PGSQL.5432")
        self.answers = self.socket.makefile("rb")
        Connection.ask(self, message(b"", number(3 << 16) + b"user\0postgres\0\0"), until=b"Z")


def replies(server, conversation):
    """All but notices and reports of settings. Of an error, only the SQLSTATE."""
    server.socket.sendall(b"".join(conversation) + RESET)
    seen = []
    while len(seen) < 3 or not seen[-3].endswith(b"the end"):
        kind, length = struct.unpack("!ci", server.answers.read(5))
        body = server.answers.read(length - 4)
        if kind == b"E":
            body = next(field for field in body.split(b"\0") if field.startswith(b"C"))
        if kind not in b"NS":
            seen.append(kind + body)
    return seen[:-4]


ours, theirs = Connection("session"), Postgres()
chooser = random.Random(int(os.environ.get("SQL_SEED", "1"))).choice
drawn = [draw_conversation(chooser) for _ in range(int(os.environ.get("SQL_QUERIES", "300")))]
differences = []
for conversation in CONVERSATIONS + drawn:
    got, expected = replies(ours, conversation), replies(theirs, conversation)
    if got != expected:
        at = len(os.path.commonprefix([got, expected]))
        differences.append(
            f"{conversation}\n  reply {at} on: {got[at : at + 2]}, and not {expected[at : at + 2]}"
        )
assert not differences, "\n".join([f"{len(differences)} differ", *differences[:10]])
