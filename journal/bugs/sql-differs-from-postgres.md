# Random queries differed from PostgreSQL

**How it showed.** `sql-differs-from-postgres.py`: about one answer in a hundred, with a fifth of its queries refused.

**Cause.** Those of [subqueries](correlated-subquery-wrong-rows.md), [their columns](subquery-reads-wrong-column.md), [outer joins](outer-join-splits-groups.md), [`USING`](join-using-loses-key.md) and [limits](large-limit-drops-rows.md).

**Fix.** The same. We stay with DataFusion 55.3: 56.1 still renames a subquery's columns by their bare names.

**Test.** `sql::postgres::relational` is that tester, on a fixed seed. It has learnt casts in correlations, intervals, named windows, `*` with `USING`, positions in `DISTINCT ON`,
shared `WITH` queries and references through several levels.
PostgreSQL 15 itself loses a group in `select distinct slots … where slots = 1 group by rollup (slots)`, so it is sent such groupings in a `WITH` query.

**Cost.** See the causes.

**Measured.** Refused, of the script's own queries that PostgreSQL answers: about 20% at `7d4ea00`, 32% (1,061 of 3,279) with only two forms of subquery, and 4% (24 of 604) now.
The tester as it is here compared 9,080 answers on new seeds, and 271 more queries (2.9%) were refused. One answer differed: a subquery in `HAVING` repeated an expression of a `ROLLUP`.
Nine such queries were tried again with format 13. Five gave the rows of PostgreSQL 15, two failed on both, and two were refused because [one key holds another](parts-change-each-other.md). The query that had differed was not kept.
There PostgreSQL 15 gives one row, but gives our two when `OFFSET 0` keeps it from rewriting the subquery.

Later, on new seeds (`SQL_SEED=311 SQL_QUERIES=14500 cargo test --workspace --test cluster generated_queries_of_the_views -- --nocapture` runs the same queries):

| commit | tester and seeds | compared | differed | refused |
| --- | --- | --- | --- | --- |
| `aa0492e` | this one, 311 to 314 | 54,411 | 0 | 1,432 (2.6%) |
| `20b9a52` | this one, 321 and 322 | 28,002 | 0 | 825 (2.9%) |
| `1255713` | the script, 331 | 4,163 | 0 | 111 (2.6%) |

`7d4ea00` answered about 79% of the script's queries rightly. So even if all that are refused now were among those, 96 in 100 of them are still answered.

Meanwhile queries that were written by hand showed three more wrong answers, of [windows](named-window-is-anothers.md), [orders](order-by-takes-a-namesake.md) and [names](unnamed-column-passes-for-another.md).
The tester gives every column and window a name of its own, and so cannot find such.
