# Under `WITH RECURSIVE`, a `UNION` lost its `LIMIT`

**How it showed.** By hand: `with recursive first as (select … union select … order by 1 limit 2) select * from first` gave all rows. An inner `WITH` was dropped too, so that its name meant an outer table.

**Cause.** DataFusion takes every `UNION` there apart into its two sides, and forgets the rest, also if it then proves not to be recursive.

**Fix.** One that is not recursive is put in parentheses. One that is, and has such clauses, is refused with `0A000`, as PostgreSQL refuses its `ORDER BY` and `LIMIT`.

**Test.** Two queries in `relational/everyday.sql`, one in `needed.sql`, and one in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** None.
