# SQL: hardly any optimizer

**Problem.** Each new generator found a wrong answer in about one query of 5,000, and nearly all were in DataFusion's optimizer. Some twenty had been mended one by one,
[by hiding from a rule what it would misuse](sql-shapes.md). The next generator found [another](bugs/join-loses-its-condition.md).

**Options.** Go on so; or list the rules that are needed, and leave out all others.

**Choice.** The list. DataFusion has 25 rules for the logical plan and 21 for its operators. Of those, 6 and 2 are left.

| need | now |
| --- | --- |
| constants as keys and limits | our own folding. No expression that names a column is simplified |
| conditions at the scans and the joins | our own rule. It follows columns by position, drops no condition, and carries only keys across a join |
| `DISTINCT`, hash joins, the order of a `FROM` list, unused columns, `WHERE false`, `LIMIT 0` | DataFusion's, each run once |
| the smaller side of a join in memory, and cancelling | DataFusion's |
| sorts, and gathering the partitions | our own rule. No sort is moved or dropped, and no operator knows that a column is constant, equal or sorted |
| `LIMIT` | our own rule tells the sort or the scan directly below it, and the limit stays |

Conditions are now tried in turn, so that one can guard the next. A subquery's order always reaches the operator above it.

**Cost.** Above the fragments a query works on one stream, so on one core. A `LIMIT` no longer passes below a union or an outer join, an outer join is never made an inner one,
an expression that is written twice is computed twice, and `count(distinct x)` always has its rows sent to the session.
