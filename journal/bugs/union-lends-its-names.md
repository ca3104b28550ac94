# The right side of a `UNION` was sorted by the wrong column

**How it showed.** By hand: in `select job, 0 as slots from jobs union all (select job, -slots from tasks order by slots desc limit 1)` the second query was ordered by `-slots`, and gave another task. `DISTINCT ON` went wrong likewise.

**Cause.** DataFusion gives each unnamed expression on the right side the name of the left side's column, before it resolves the right side's `ORDER BY`.

**Fix.** Those expressions get names of their own first, which no query can write.

**Test.** Five queries in `relational/everyday.sql`.

**Cost.** None.
