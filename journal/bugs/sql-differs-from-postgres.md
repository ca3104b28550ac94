# Random queries differed from PostgreSQL

**How it showed.** `sql-differs-from-postgres.py`: about one answer in a hundred, with a fifth of its queries refused.

**Cause.** Those of [subqueries](correlated-subquery-wrong-rows.md), [their columns](subquery-reads-wrong-column.md), [outer joins](outer-join-splits-groups.md), [`USING`](join-using-loses-key.md) and [limits](large-limit-drops-rows.md).

**Fix.** The same. We stay with DataFusion 55.3: 56.1 still renames a subquery's columns by their bare names.

**Test.** `sql::postgres::relational` is that tester, on a fixed seed. It has learnt casts in correlations, intervals, named windows, `*` with `USING`, positions in `DISTINCT ON`,
shared `WITH` queries and references through several levels.
PostgreSQL 15 itself loses a group in `select distinct slots … where slots = 1 group by rollup (slots)`, so it is sent such groupings in a `WITH` query.

**Cost.** See the causes.
