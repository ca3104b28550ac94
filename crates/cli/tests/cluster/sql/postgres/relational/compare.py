"""Queries must get the same rows from a cluster as from a copy of its views in PostgreSQL.

Those of `everyday.sql` must be answered. Of the random ones a few may be refused, and each difference is shrunk
before it is printed. Scalar expressions are kept simple, since another test compares those.
"""

import argparse
import collections
import copy
import decimal
import random
import re
import subprocess
import sys
import time
import types
from pathlib import Path

import psycopg
from choices import Choices, smaller
from contents import copy_tables, load
from queries import FEATURES, Query

MOST_ROWS = 20_000
SHRINKING_SECONDS = 10
TRANSACTION_SECONDS = 5
# A snapshot was lost, or a partition had no leader. That says nothing of the query.
TRY_AGAIN = ("40001", "57P03", "72000")


class Pair:
    def __init__(self, url, copy_url, patience):
        self.url, self.ours = url, psycopg.connect(url, autocommit=True)
        self.theirs = psycopg.connect(copy_url, autocommit=True)
        self.renew_at, self.patience = 0, patience
        self.copy()

    def copy(self):
        self.schema, self.rows = persist(lambda: copy_tables(self.connection(is_fresh=True), self.theirs))

    def connection(self, is_fresh=False):
        """Queries share a transaction, since a snapshot for each would take most of the time."""
        if self.ours.closed:
            self.ours = psycopg.connect(self.url, autocommit=True)
        is_open = self.ours.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS
        if is_fresh or not is_open or time.time() > self.renew_at:
            self.ours.execute("rollback; begin")
            self.renew_at = time.time() + TRANSACTION_SECONDS
        return self.ours

    def answers(self, query):
        """Ours is `None` if there is nothing to compare it with."""
        self.theirs.execute(f"set statement_timeout = '{self.patience}s'")
        expected = ask(self.theirs, query, re.sub("[{}]", "", query.sql))
        self.theirs.execute("set statement_timeout = 0")
        if isinstance(expected, Exception) or len(expected) > MOST_ROWS:
            return expected, None
        return expected, persist(lambda: ask(self.connection(), query, re.sub("{.*?}", "", query.sql)))

    def settled_answers(self, query):
        """The cluster may still be at work, so a difference counts only if the copy was up to date."""
        while differ(*(both := self.answers(query))):
            before = self.rows
            self.copy()
            if self.rows == before:
                return self.answers(query)
        return both


def persist(work, tries=5):
    try:
        return work()
    except psycopg.Error as error:
        if error.sqlstate in TRY_AGAIN and tries > 1:
            return persist(work, tries - 1)
        raise


def plain(value):
    return float(f"{float(value):.9g}") if isinstance(value, float | decimal.Decimal) else value


def ask(connection, query, sql):
    text = sql.replace("%", "%%").replace("\0", "%")
    try:
        rows = [tuple(map(plain, row)) for row in connection.execute(text, query.params, prepare=False)]
    except psycopg.Error as error:
        if error.sqlstate in TRY_AGAIN:
            raise
        return error
    return rows if query.is_ordered else sorted(rows, key=lambda row: [(it is None, it) for it in row])


def differ(expected, got):
    return isinstance(got, list) and got != expected


def report(query, expected, got):
    print(query.sql.replace("\0", "%"), query.params or "")
    if isinstance(got, list):
        ours, theirs = collections.Counter(got), collections.Counter(expected)
        got = f"{len(got)} rows for {len(expected)}; extra {list(ours - theirs)[:3]}, missing {list(theirs - ours)[:3]}"
    print(f"    {got or expected!r:.400}", flush=True)


def shrink(pair, make, tree, is_bad):
    query, stop = make(tree), time.time() + SHRINKING_SECONDS
    tried, candidates = {query.sql}, smaller(tree)
    while time.time() < stop and (candidate := next(candidates, None)) is not None:
        less = make(copy.deepcopy(candidate))
        if len(less.sql) < len(query.sql) and less.sql not in tried:
            tried.add(less.sql)
            if is_bad(*pair.answers(less)):
                query, candidates = less, smaller(candidate)
    return query


def compare_everyday(pair):
    failures = 0
    for line in Path(__file__).with_name("everyday.sql").read_text().splitlines():
        if line and not line.startswith("--"):
            query = types.SimpleNamespace(sql=line, params={}, is_ordered=line.endswith("-- in order"))
            expected, got = pair.settled_answers(query)
            if got != expected:
                failures += 1
                report(query, expected, got)
    return failures == 0


def compare_random(pair, args):
    def make(tree, rng=None):
        return Query(pair.schema, set(FEATURES) - set(args.without.split(",")), Choices(tree, rng))

    counts, refusals = collections.Counter(), collections.Counter()
    for seed in range(args.seed * 10**6, args.seed * 10**6 + args.queries):
        expected, got = pair.settled_answers(make(tree := {}, random.Random(seed)))
        is_refused = isinstance(got, Exception)
        counts[
            "skipped"
            if got is None
            else "refused"
            if is_refused
            else "differ"
            if differ(expected, got)
            else "same"
        ] += 1
        if is_refused:
            refusals[reason(got)] += 1
        if differ(expected, got) or (
            is_refused and args.refusals and refusals[reason(got)] == 1 and got.sqlstate != "0A000"
        ):
            print(f"seed {seed}:")
            query = shrink(pair, make, tree, fails_like(got) if is_refused else differ)
            report(query, *pair.answers(query))
    print(*(f"{count:5} {why}" for why, count in refusals.most_common()), dict(counts), sep="\n")
    return (
        counts["differ"] == 0
        and counts["same"] >= 0.9 * (counts["same"] + counts["refused"])
        and counts["same"] > 0
    )


def fails_like(error):
    return lambda _, other: reason(other) == reason(error)


def reason(error):
    return getattr(error, "sqlstate", None), re.sub(r"\d+|\b\w+\.\w+", "_", str(error))[:50]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("copy", help="the connection string of an empty PostgreSQL")
    parser.add_argument("--binary", default="tablestack", help="it finds its cluster by TABLESTACK_CLUSTER")
    parser.add_argument("--loaded", action="store_true", help="the cluster has been filled by an earlier run")
    parser.add_argument(
        "--queries", type=int, default=0, help="so many random ones, in place of the everyday ones"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--without", default="", help="features to leave out, with commas between them")
    parser.add_argument(
        "--refusals", action="store_true", help="also shrink one query for each unplanned error"
    )
    args = parser.parse_args()

    def run(*words, input=""):
        return subprocess.run(
            [args.binary, *words], input=input, capture_output=True, text=True
        ).stdout.strip()

    if not args.loaded:
        load(run)
    pair = Pair(run("sql", "--url"), args.copy, patience=2 if args.queries else 0)
    return compare_random(pair, args) if args.queries else compare_everyday(pair)


if __name__ == "__main__":
    sys.exit(not main())
