"""Fills a cluster with tasks, files and mail in every state, and copies its views to PostgreSQL."""

import collections
import json
import random


def load(run):
    def job(name, lines, command="run"):
        run(command, "-", "--name", name, input="".join(json.dumps(line) + "\n" for line in lines))

    rng = random.Random(7)

    def sims(top, count):
        for n in range(count):
            yield {
                "id": f"t{n}",
                "slots": rng.choice([1, 1, 2, 3]),
                "after": [f"t{k}" for k in range(n) if rng.random() < 1.2 / n],
                "group": f"g{n % 7}",
                "sim": {
                    "sleep_ms": rng.randrange(30),
                    "writes": [
                        {
                            "path": f"/{top}/d{n % 3}/{'e/' * (n % 2)}f{n}",
                            "bytes": rng.choice([0, 1, 5, 5, 70, 900]),
                        }
                    ][: n % 3],
                },
            }

    job("good", sims("a", 24))
    job("Good", sims("b", 6))
    job(
        "bad",
        [
            *sims("c", 8),
            {"id": "x", "retries": 1, "sim": {"reads": ["/nothing"]}},
            {"id": "y", "after": ["x", "t1"], "sim": {}},
            {"id": "z", "after": ["y"], "sim": {}},
        ],
    )
    job(
        "programs",
        [
            {"id": f"t{n}", "exec": {"argv": ["sh", "-c", f"echo t{n % 3}; echo oh >&2; exit {n % 3}"]}}
            for n in range(7)
        ],
    )
    stuck = [
        {
            "id": f"t{n}",
            "group": f"g{n}",
            "slots": 1 + n % 2,
            "sim": {"sleep_ms": 36_000_000, "sends": [{"to": "m", "bytes": 1}]},
        }
        for n in range(4)
    ]
    stuck += [
        {"id": f"s{n}", "group": f"g{n}", "sim": {"sends": [{"to": "m", "bytes": n}] * 2}} for n in range(4)
    ]
    stuck += [{"id": "m", "messages": 12, "sim": {}}, {"id": "wide", "slots": 999, "sim": {}}]
    stuck += [
        {"id": f"w{n}", "group": f"g{n}", "after": ["m", f"t{n % 4}", *[f"w{n - 1}"][:n]], "sim": {}}
        for n in range(6)
    ]
    job("stuck", stuck, "submit")
    job("cancelled", stuck, "submit")
    run("job", "cancel", "cancelled")
    for path, size in ("/top", 3), ("/a/large", 2_500_000), ("/a/d0/100%_x", 5), ("/b/it's", 0):
        run("fs", "put", "-", path, input="x" * size)
    run("fs", "mkdir", "/empty/inner")
    run("fs", "mv", "/c/d1", "/b/moved")
    for n in range(9):
        run("mail", "send", f"box{n % 4}", "x" * n, "--from", f"t{n % 2}")
    run("mail", "receive", "box1")


# The columns that stay as they are while nothing runs. Large numbers are left out, since their sums overflow.
TABLES = {
    "jobs": "job state tasks sealed expected_tasks running done failed skipped messages finished_at error",
    "tasks": "job id partition_id state slots attempts worker started_at finished_at run_ms error waits_for missing_tasks missing_messages",
    "logs": "job id attempt exit_code stdout stdout_bytes",
    "dependencies": "job task needs needs_state kind",
    "leases": "job task attempt worker slots started_at committing partition_id",
    "workers": "worker node state slots busy",
    "messages": "job sender receiver seq bytes in_flight partition_id",
    "mailboxes": "mailbox waiting arrived consumed partition_id",
    "directories": "path directory created_at",
    "files": "path directory size created_at job writer",
    "blocks": "path block size partition_id",
}
KINDS = {
    "text": "text",
    "bigint": "int",
    "boolean": "bool",
    "double precision": "real",
    "timestamp with time zone": "time",
}


def copy_tables(ours, theirs):
    """Returns each table's columns, as (name, kind, the values that it has), and its rows."""
    schema, copied = {}, {}
    for table, names in TABLES.items():
        types = dict(
            ours.execute(f"select name, data_type from columns where table_name = '{table}'").fetchall()
        )
        names = names.split()
        rows = ours.execute(f"select {', '.join(names)} from {table}").fetchall()
        theirs.execute(
            f"drop table if exists {table}; create table {table} ({', '.join(f'{n} {types[n]}' for n in names)})"
        )
        with theirs.cursor().copy(f"copy {table} from stdin") as out:
            for row in rows:
                out.write_row(row)
        copied[table] = collections.Counter(rows)
        schema[table] = [
            (name, KINDS[types[name]], sorted({row[at] for row in rows} - {None}))
            for at, name in enumerate(names)
        ]
    theirs.execute("analyze")
    return schema, copied
