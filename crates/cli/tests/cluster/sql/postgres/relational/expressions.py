"""Random values and conditions, with subqueries. `c` is always a tree of choices, and `scope` the columns in sight."""

import collections
import datetime

Column = collections.namedtuple("Column", "sql kind values")


class Expressions:
    def may(self, feature, wanted=True):
        if wanted and feature in self.features:
            self.used.add(feature)
        return bool(wanted) and feature in self.features

    def name(self, letter):
        self.names += 1
        return f"{letter}{self.names}"

    def constant(self, c, kind, values=()):
        if c.odds("null", 25):
            return f"cast(null as {dict(int='bigint', real='float8', time='timestamptz').get(kind, kind)})"
        usual = dict(
            int=[1, 0, 2, 3, 5, -1],
            text=["t1", "", "good", "/a", "z"],
            bool=[True, False],
            real=[10.5, 0.0],
            time=[datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)],
        )[kind]
        value = c.pick("value", values if values and not c.odds("other", 5) else usual)
        if kind == "text" and values and values[0][:1] == "/":
            value = (
                "/" * (not self.may("relative-path", c.odds("relative", 6)))
                + value.lstrip("/")
                + "/" * c.odds("slash", 8)
            )
        if self.may("params", c.odds("param", 6)):
            self.params[name := self.name("p")] = value
            return f"\0({name}){c.pick('format', 'tb')}" + "::text" * (kind == "text")
        if kind == "text":
            return "'" + value.replace("'", "''") + "'"
        return dict(time=f"timestamptz '{value}'", real=f"cast('{value}' as float8)").get(
            kind, f"({value})" if str(value)[0] == "-" else str(value)
        )

    def column(self, c, scope, kind=None):
        columns = [it for it in scope if kind in (None, it.kind)]
        return c.pick("column", columns) if columns else Column(self.constant(c["constant"], kind), kind, ())

    def value(self, c, scope, depth, kind=None):
        column = self.column(c, scope, kind)
        kind = column.kind

        def other(key):
            return (
                self.value(c[key], scope, depth - 1, kind).sql
                if c.odds(key, 2)
                else self.constant(c[key], kind, column.values)
            )

        form = c.number("form", 16) if depth > 0 else 0
        if form == 9:
            sql = f"coalesce({column.sql}, {other('a')})"
        elif form == 10:
            sql = f"nullif({column.sql}, {other('a')})"
        elif form == 11:
            sql = (
                f"case when {self.condition(c['if'], scope, depth - 1)} then {other('a')}"
                + f" else {column.sql}" * c.number("else", 2)
                + " end"
            )
        elif form == 12 and kind == "int":
            sql = f"({column.sql} {c.pick('op', '+-')} {other('a')})"
        elif form == 12 and kind == "text":
            sql = c.pick("op", [f"({column.sql} || 'x')", f"upper({column.sql})", f"left({column.sql}, 2)"])
        elif form == 13:
            sql = self.constant(c["a"], kind, column.values)
        elif form >= 14 and depth > 1 and self.may("scalar"):
            sql = self.scalar(c["scalar"], scope, depth - 1, kind)
        else:
            return column
        return Column(sql, kind, column.values)

    def inner(self, c, scope, depth):
        """The FROM and WHERE of a subquery, and its columns."""
        source, columns = self.source(
            c["from"],
            [],
            depth - 1 + self.may("subquery-join", c.odds("join", 3))
            if "subquery-join" in self.features
            else 0,
        )
        seen = columns + scope * self.may("correlated", c.odds("sees", 5))
        conditions = [self.condition(c["where"], seen, depth - 1)] if c.odds("filtered", 2) else []
        correlated = scope and self.may("correlated", c.number("correlated", 3) > 0)
        if correlated:
            conditions += [self.link(c[f"link{n}"], columns, scope) for n in range(1 + c.odds("links", 4))]
        return f"from {source}" + " where " * bool(conditions) + " and ".join(conditions), columns, correlated

    def link(self, c, left, right):

        def base(it):
            return it.sql.split(".")[-1]

        pairs = [(a, b) for a in left for b in right if a.kind == b.kind]
        alike = [
            (a, b)
            for a, b in pairs
            if base(a) == base(b) or a.kind == "text" and set(a.values) & set(b.values)
        ]
        if not pairs:
            return "true"
        a, b = c.pick("pair", alike if alike and not c.odds("any", 4) else pairs)
        operator = (
            "is not distinct from"
            if self.may("null-safe-join", c.odds("null-safe", 10))
            else c.pick("op", ["="] * 8 + ["<", "<>", ">="])
        )
        cast = {"time": "::date", "int": "::numeric"}.get(a.kind, "") * c.odds("cast", 5)
        return f"({a.sql}{cast} {operator} {b.sql}{cast})"

    def scalar(self, c, scope, depth, kind):
        rest, columns, correlated = self.inner(c, scope, depth)
        alias = " as n" if self.may("aliased-scalar", c.odds("alias", 4)) else ""
        if c.odds("first", 4) and (not correlated or self.may("correlated-limit")):
            column = self.column(c, columns, kind).sql
            return f"(select {column}{alias} {rest} order by 1 {c.pick('way', ['asc', 'desc'])} limit 1)"
        item = self.aggregate(c["aggregate"], columns, kind).sql
        if c.odds("wrapped", 4):
            item = f"coalesce({item}, {self.constant(c['else'], kind)})"
        having = (
            f" having count(*) {c.pick('op', '>=<')} {c.number('count', 3)}"
            if self.may("correlated-group", c.odds("having", 6))
            else ""
        )
        return f"(select {item}{alias} {rest}{having})"

    def condition(self, c, scope, depth, subqueries=True):
        left = self.value(c["left"], scope, depth)

        def constant(key):
            return self.constant(c[key], left.kind, left.values)

        form, negated = c.number("form", 20 if depth > 0 else 9), "not " * c.odds("not", 3)
        operator = c.pick("op", ["=", "=", "<>", "<", ">", "<=", ">="])
        if form == 3:
            return f"({left.sql} {operator} {self.value(c['right'], scope, depth - 1, left.kind).sql})"
        if form == 4:
            return f"({left.sql} is {negated}null)"
        if form == 5:
            return f"({left.sql} {negated}in ({', '.join(constant(n) for n in range(1 + c.number('count', 5)))}))"
        if form == 6:
            return f"({left.sql} is {negated}distinct from {constant('a')})"
        if form == 7:
            return f"({left.sql} {negated}between {constant('a')} and {constant('b')})"
        if form == 8 and left.kind == "time" and self.may("interval"):
            span = c.pick("span", ["1 day", "24 hours", "2 days", "1 week", "1 mon"])
            return f"({left.sql} + interval '{c.pick('hours', [24, 30, 9000])} hours' - {left.sql} {operator} interval '{span}')"
        if form == 8 and left.kind == "text":
            text = c.pick("text", left.values or ["t"])
            text = text[: 1 + c.number("cut", len(text) or 1)].replace("'", "''")
            if text[:1] == "/" and self.may("relative-path", c.odds("relative", 6)):
                text = text[1:]
            return f"({left.sql} {negated}{c.pick('like', ['like', 'like', 'ilike'])} '{text}{c.pick('end', ['%', '/%', '_', '', '%1'])}')"

        def part(key):
            return self.condition(
                c[key],
                scope,
                depth - c.number(f"shallow{key}", 2) if key == "a" and subqueries else depth - 1,
                False,
            )

        if form in (9, 10, 11):
            return f"({part('a')} and {part('b')})"
        if form in (12, 13):
            return f"({part('a')} or {part('b')})"
        if form == 14:
            return (
                f"(not {part('a')})"
                if c.number("how", 2) == 0
                else f"({part('b')} is {negated}{c.pick('truth', ['true', 'false', 'null'])})"
            )
        if form >= 15:
            feature = ["exists", "exists", "in-subquery", "not-in", "any-all"][form - 15]
            if self.may(feature):
                rest, columns, correlated = self.inner(c["sub"], scope, depth)
                item = self.value(c["item"], columns, c.odds("deep", 4), left.kind).sql
                if c.odds("grouped", 6) and (not correlated or self.may("correlated-group")):
                    item = self.aggregate(c["aggregate"], columns, left.kind).sql
                    rest += f" group by {self.column(c['by'], columns).sql}" * c.number("by", 2)
                if c.odds("limited", 8) and self.may("correlated-limit" if correlated else "limit"):
                    rest += f" order by 1 limit {c.pick('limit', [1, 2, 0, 'all'])}" + " offset 1" * c.number(
                        "offset", 2
                    )
                head = {
                    "exists": f"{negated}exists",
                    "in-subquery": f"{left.sql} in",
                    "not-in": f"{left.sql} not in",
                    "any-all": f"{left.sql} {operator} {c.pick('all', ['any', 'all'])}",
                }[feature]
                return f"({head} (select {item} {rest}))"
        return f"({left.sql} {'=' if form < 2 else operator} {constant('a')})"

    def aggregate(self, c, scope, kind=None, window=False):
        kind = kind or c.pick("kind", ["int", "int", "int", "text", "time", "bool", "real"])
        names = dict(
            int=["count(*)", "count", "sum", "min", "max"],
            text=["min", "max", "string_agg"],
            bool=["bool_and", "bool_or"],
            real=["min", "max", "avg"],
            time=["min", "max"],
        )[kind]
        name = c.pick("name", names)
        argument = self.value(
            c["argument"],
            scope,
            0 if window else c.pick("deep", [0, 0, 1, 2]),
            {"count": None, "avg": "int"}.get(name, kind),
        )
        distinct = "distinct " * bool(not window and self.may("agg-distinct", c.odds("distinct", 4)))
        if name == "string_agg" and not window and self.may("agg-order"):
            sql = f"string_agg({distinct}{argument.sql}, ',' order by {argument.sql}{' desc' * c.number('desc', 2)})"
        else:
            sql = (
                name
                if name == "count(*)"
                else f"{name.replace('string_agg', 'min')}({distinct}{argument.sql})"
            )
        if self.may("agg-filter", c.odds("filter", 5)):
            sql += f" filter (where {self.condition(c['filter'], scope, 0)})"
        if not window and name in ("sum", "avg"):
            sql = f"cast({sql} as {'bigint' if name == 'sum' else 'float8'})"
        return Column(sql, kind, argument.values if name in ("min", "max") else ())

    def window(self, c, scope):

        def way(key):
            return c.pick(key, ["", " desc", " nulls first", " desc nulls last"])

        by = f"partition by {self.column(c['by'], scope).sql} " * c.number("partitioned", 2)
        key = self.column(c["key"], scope)
        order = f"order by {key.sql}{way('way')}"
        form = c.number("form", 6)
        if form < 2:
            return Column(f"cast({['rank', 'dense_rank'][form]}() over ({by}{order}) as bigint)", "int", ())
        if form == 2:
            return Column(
                f"{c.pick('name', ['first_value', 'last_value'])}({key.sql}) over ({by}{order})",
                key.kind,
                key.values,
            )
        call = self.aggregate(c["aggregate"], scope, c.pick("kind", ["int", "text"]), window=True)
        if self.may("window-frame", c.odds("framed", 2)):
            unit = c.pick("unit", ["groups", "range" if key.kind == "int" else "groups"])
            order += f" {unit} between {c.pick('from', ['unbounded preceding', '1 preceding', 'current row'])} and {c.pick('to', ['current row', '1 following', 'unbounded following'])}"
        sql = f"{call.sql} over ({by}{order * (form > 3)})"
        return call._replace(sql=f"cast({sql} as bigint)" if call.kind == "int" else sql)
