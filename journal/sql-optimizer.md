# SQL: hardly any optimizer

**Problem.** Each new generator found a wrong answer in about one query of 5,000, and nearly all were in DataFusion's optimizer. Some twenty had been mended one by one,
[by hiding from a rule what it would misuse](sql-shapes.md). The next generator found [another](bugs/join-loses-its-condition.md).

**Options.** Go on so; or list the rules that are needed, and leave out all others.

**Choice.** The list. DataFusion has 25 rules for the logical plan and 21 for its operators. Of those, 6 and 2 are left.

| need | now |
| --- | --- |
| constants as keys and limits | our own folding. Of other expressions only `NOT a = b`, comparisons with `true` or `false`, `coalesce(a, false)`, `a BETWEEN 2 AND 2` and the branches that a constant rules out are simplified |
| conditions at the scans and the joins | our own rule. It follows columns by position, drops no condition, and carries only keys across a join. It [orders inner joins](bugs/tables-tied-from-outside.md) by the equalities that it brings |
| `DISTINCT`, hash joins, the order of a `FROM` list, unused columns, `WHERE false`, `LIMIT 0` | DataFusion's, each run once |
| the smaller side of a join in memory, and cancelling | DataFusion's |
| sorts, and gathering the partitions | our own rule. No sort is moved or dropped, and no operator knows that a column is constant, equal or sorted |
| `LIMIT` | our own rule tells the sort or the scan directly below it, and the limit stays |

Conditions are now tried in turn, so that one can guard the next. A subquery's order always reaches the operator above it.

**Cost.** Above the fragments a query works on one stream, so on one core. A `LIMIT` no longer passes below a union or an outer join, only a plain comparison makes an outer join an inner one,
an expression that is written twice is computed twice, and `count(distinct x)` always has its rows sent to the session.
A subquery is sorted even if nothing needs its order.
A sort of all rows needs more memory than sorting each partition and merging did: with `--sql-memory 100M`, 230,000 whole tasks could be sorted, and now 153,000 can but those cannot.

**Measured** on 2M tasks in one store, with debug builds before and after, side by side on a busy machine, once each. The manual's 19 queries and 29 others were all answered within the default memory.
Most took the same time, within the noise. These did not:

| query | before | after |
| --- | --- | --- |
| `count(distinct id)` | 8.3 s | 12.8 s |
| `count(distinct slots)` by job | 1.2 s | 2.7 s |
| `jobs left join tasks`, counted by job | 3.1 s | 4.3 s |
| `max` over a sorted subquery | 0.9 s | 3.5 s |

**What failed.** At first a key that was written twice in `GROUP BY` was refused, and some outer joins and optional parameters read all tasks where they had read one job's. And a sort with a limit failed above a union of which only one side could have nulls. All are mended, and tested.

**Compared** with PostgreSQL 15 before those last mends, on seeds 351000 to 351049 with 1,000 queries each. The generator of expressions writes refused forms on purpose.

| generator | compared | differed | refused |
| --- | --- | --- | --- |
| expressions | 14,221 | 0 | 2,053 (12.6%) |
| shapes | 19,613 | 0 | 151 (0.8%) |
| the views | 9,324 | 0 | 281 (2.9%) |
| `sql-differs-from-postgres.py`, seed 352 | 2,672 | 0 | 97 (3.5%) |

`7d4ea00` answered about 79% of that script's queries rightly. Even if all that are refused now were among those, 95.6 in 100 of them are still answered.

**Compared again** after all the mends, at `7da3b08`, on seeds 353000 to 353059: 51,922 answers, of which none differed. Another 2,899 queries (5.3%) were refused.
In between, at `d0cda03`, one of 43,232 had counted as different (seed 352129 of the shapes). PostgreSQL fails there with `21000` on the right of an `INTERSECT` whose left is empty, and we return no rows.
