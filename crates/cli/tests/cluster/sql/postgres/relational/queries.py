"""Random queries over the views. Each has one right answer."""

import re

from expressions import Column, Expressions

# These can be left out one by one, so that one bug does not hide the next.
FEATURES = """relative-path huge-limit setop setop-all in-subquery not-in any-all exists scalar correlated correlated-limit
correlated-group subquery-join having aliased-scalar outer-join outer-join-filter null-safe-join using lateral distinct distinct-on group grouping-sets agg-filter agg-distinct
agg-order window window-frame cte recursive limit params subquery-value interval named-window star shared""".split()


class Query(Expressions):
    def __init__(self, schema, features, choices):
        self.schema, self.features, self.used, self.names, self.params, self.ctes = (
            schema,
            features,
            set(),
            0,
            {},
            [],
        )
        body, columns = self.select(choices["top"], [], 2)
        self.is_ordered = choices.odds("ordered", 3)
        if self.is_ordered:
            body = self.ordered(choices["order"], body, columns, must_limit=False)
        self.sql = (
            f"with {'recursive ' * ('recursive' in self.used)}{', '.join(self.ctes)} " if self.ctes else ""
        ) + body

    def source(self, c, scope, depth):
        form, alias = c.number("form", 12) if depth > 0 else 0, self.name("r")

        def rename(columns):
            return [it._replace(sql=f"{alias}.c{n}") for n, it in enumerate(columns)]

        if form in (5, 6, 7, 8):
            (left, ours), how = (
                self.source(c["left"], scope, depth - 1),
                c.pick("how", ["join", "left join", "left join", "right join", "full join"]),
            )
            if how != "join" and not self.may("outer-join"):
                how = "join"
            if how in ("join", "left join") and self.may("lateral", c.odds("lateral", 6)):
                rest, columns, _ = self.inner(c["sub"], ours, depth)
                item = (
                    self.aggregate(c["item"], columns)
                    if c.number("aggregated", 2)
                    else self.column(c["item"], columns)
                )
                if self.may("correlated-limit", c.odds("limited", 4)):
                    rest += " order by 1 limit 2"
                return (
                    f"({left} {how} lateral (select {item.sql} as c0 {rest}) {alias} on true)",
                    ours + rename([item]),
                )
            right, theirs = self.source(c["right"], scope, depth - 1)
            shared = [
                a
                for a in ours
                for b in theirs
                if a.sql.split(".")[-1] == b.sql.split(".")[-1] and a.kind == b.kind
            ]
            if shared and left[-1] != ")" != right[-1] and self.may("using", c.odds("using", 6)):
                both = c.pick("shared", shared)
                name = both.sql.split(".")[-1]
                if self.may("star", c.odds("star", 2)):
                    others = [it for it in ours + theirs if it.sql.split(".")[-1] != name]
                    listed = ", ".join(f"c{n}" for n in range(1 + len(others)))
                    # The copy has only some of a view's columns.
                    left, right = (
                        f"(select {', '.join(it.sql for it in columns)} from {side}) {self.name('r')}"
                        for side, columns in [(left, ours), (right, theirs)]
                    )
                    return f"(select * from {left} {how} {right} using ({name})) {alias}({listed})", rename(
                        [both, *others]
                    )
                items = [both._replace(sql=name), self.column(c["a"], ours), self.column(c["b"], theirs)]
                return (
                    f"(select {', '.join(f'{it.sql} as c{n}' for n, it in enumerate(items))} from {left} {how} {right} using ({name})) {alias}",
                    rename(items),
                )
            on = self.link(c["on"], ours, theirs)
            if c.odds("more", 2) and (how == "join" or self.may("outer-join-filter")):
                on += f" {c.pick('with', ['and', 'and', 'and', 'or'])} {self.condition(c['more'], ours + theirs, c.odds('deep', 4))}"
            return f"({left} {how} {right} on {on})", ours + theirs
        if form >= 9:
            body, columns = self.select(c["select"], [], depth - 1)
            if self.may("limit", c.odds("limited", 3)):
                body = self.ordered(c["order"], body, columns)
            elif self.may(
                "limit", c.odds("counted", 6)
            ):  # Without an order, only the number of rows is certain.
                cut = f"limit {c.pick('limit', [1, 3, 10, 50])} offset {c.pick('offset', [0, 0, 2, 9])}"
                body, columns = (
                    f"select count(*) as c0 from ({body} {cut}) {self.name('r')}",
                    [Column("", "int", ())],
                )
            if self.may("cte", c.odds("cte", 4)):
                self.ctes.append(f"{(name := self.name('w'))} as ({body})")
                if self.may(
                    "shared", c.odds("shared", 4)
                ):  # Whichever rows it picks, both uses have the same.
                    self.ctes.append(f"{name}x as (select * from {name} limit 2)")
                    none = f"select * from {name}x except select * from {name}x"
                    return f"(select * from {name} union all ({none})) {alias}", rename(columns)
                return f"{name} {alias}", rename(columns)
            return f"({body}) {alias}", rename(columns)
        if form == 4 and self.may("recursive", c.odds("recursive", 3)):
            name, edges = self.name("w"), [Column(f"d.{n}", k, v) for n, k, v in self.schema["dependencies"]]
            self.ctes.append(
                f"{name} as (select d.needs as c0, 0 as c1 from dependencies d where {self.condition(c['start'], edges, 1)} "
                f"union{' all' * c.number('all', 2)} select d.needs, c1 + 1 from dependencies d join {name} on d.task = c0 "
                f"where c1 < 2 and {self.condition(c['step'], edges, 2)})"
            )
            return f"{name} {alias}", rename([edges[2], Column("", "int", ())])
        table = c.pick("table", ["jobs", "tasks", "tasks", "tasks", "files", *self.schema])
        return f"{table} {alias}", [
            Column(f"{alias}.{name}", kind, values) for name, kind, values in self.schema[table]
        ]

    def select(self, c, scope, depth, kinds=None):
        if depth > 0 and self.may("setop", c.odds("setop", 7)):
            left, columns = self.select(c["left"], scope, depth - 1, kinds)
            right, _ = self.select(c["right"], scope, depth - 1, [it.kind for it in columns])
            operator = c.pick("op", ["union all", "union", "intersect", "except"])
            if operator in ("intersect", "except") and self.may("setop-all", c.odds("all", 3)):
                operator += " all"
            return f"({left}) {operator} ({right})", columns
        source, columns = self.source(c["from"], scope, depth)
        rest = f"from {source}" + (
            f" where {self.condition(c['where'], columns, 2 if depth else 1)}"
            if c.number("filtered", 4)
            else ""
        )
        kinds, head, form = kinds or [None] * (1 + c.number("width", 3)), "", c.number("form", 10)
        if form >= 6 and self.may("group"):
            keys = [
                self.value(c[f"key{n}"], columns, c.odds(f"deep{n}", 4))
                for n in range(c.pick("keys", [0, 1, 1, 2]))
            ]
            keys = list(
                {it.sql: it for it in keys if re.search(r"r\d+\.", it.sql) and "\0" not in it.sql}.values()
            )
            items = [
                self.column(c[n], keys, kind)
                if any(kind in (None, it.kind) for it in keys) and c.number(f"key{n}", 2)
                else self.aggregate(c[n], columns, kind)
                for n, kind in enumerate(kinds)
            ]
            listed = ", ".join(it.sql for it in keys)
            if keys and self.may("grouping-sets", c.odds("rollup", 6)):
                listed = f"{c.pick('sets', ['rollup', 'cube'])}({listed})"
            if keys:
                rest += f" group by {listed}"
            if self.may("having", c.odds("having", 3)):
                rest += (
                    f" having {self.condition(c['having'], keys + [self.aggregate(c['test'], columns)], 1)}"
                )
        else:
            items = [self.value(c[n], columns, depth, kind) for n, kind in enumerate(kinds)]
            if kinds[-1] is None and self.may("window", form == 5):
                items[-1] = self.window(c["window"], columns)
                found = re.search(r"over (\([^()]*\))", items[-1].sql)
                if self.may("named-window", c.odds("named", 4)):
                    items[-1] = items[-1]._replace(sql=items[-1].sql.replace(found[0], "over w"))
                    rest += f" window w as {found[1]}"
            if kinds[-1] is None and self.may("subquery-value", form == 4 and c.odds("value", 3)):
                items[-1] = Column(self.condition(c["value"], columns, 1), "bool", ())
        listed = ", ".join(f"{it.sql} as c{n}" for n, it in enumerate(items))
        if re.search(r"(rollup|cube)\(", rest):
            # PostgreSQL 15 takes a key that equals a constant to do so after a ROLLUP too, and then skips sorts.
            # So it alone is sent what is in braces, through which it knows nothing of the rows.
            hidden = f"{{with hidden as materialized (}}select {listed} {rest}{{) select * from hidden}}"
            return (
                f"select {'distinct ' * self.may('distinct', c.odds('distinct', 5))}* from ({hidden}) {self.name('r')}",
                items,
            )
        if self.may("distinct", c.odds("distinct", 5)):
            head = "distinct "
        elif form < 4 and self.may("distinct-on", c.odds("distinct-on", 10)):
            order = ", ".join(f"c{n}{c.pick(f'way{n}', ['', ' desc'])}" for n in range(len(items)))
            return (
                f"select distinct on ({c.pick('key', ['c0', 1])}) {', '.join(f'c{n}' for n in range(len(items)))} from (select {listed} {rest}) {self.name('r')} order by {order}",
                items,
            )
        return f"select {head}{listed} {rest}", items

    def ordered(self, c, body, columns, must_limit=True):
        """By all columns, so that a limit has one right answer."""
        first = c.number("first", len(columns))
        positions = [(first + n) % len(columns) for n in range(len(columns))]
        order = ", ".join(
            f"c{n}{c.pick(f'way{n}', ['', ' desc', ' nulls first', ' desc nulls last'])}" for n in positions
        )
        if body.startswith("select distinct on") or c.odds("wrapped", 3):
            body = f"select * from ({body}) {self.name('r')}"
        body += f" order by {order}"
        if not must_limit and not self.may("limit", c.odds("limited", 2)):
            return body
        limit = (
            c.pick("huge", [2**63 - 1, 2**32, "all"])
            if self.may("huge-limit", c.odds("is huge", 8))
            else c.pick("limit", [1, 2, 3, 10, 0])
        )
        return f"{body} limit {limit}" + f" offset {c.pick('offset', [1, 2, 7])}" * c.odds("skips", 3)
