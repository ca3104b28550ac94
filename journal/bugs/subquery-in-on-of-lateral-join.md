# A `LEFT JOIN LATERAL` with a subquery in its `ON` was refused

**How it showed.** `left join lateral (…) l on l.n in (select …)` failed with "undecorrelated Subquery".

**Cause.** DataFusion marks a lateral subquery, and we take the mark off when it no longer depends on a row. That was not done for a side that gets a subquery's column.

**Fix.** It is done there too.

**Test.** Two queries in `needed.sql`, which fail without it.

**Cost.** None.
