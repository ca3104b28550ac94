# A named window was another query's, or none

**How it showed.** By hand, after a generated query had failed with "the window w is not defined". In `select (select sum(m) over w from u window w as (partition by m) …) from t window w as ()`
the subquery summed over the outer `w`. And `… group by n window w as (order by n desc) order by sum(n) over w` gave the rows in the wrong order, or with `DISTINCT ON` too few.

**Cause.** DataFusion writes named windows out only in the list of columns, and there also inside subqueries. Elsewhere it takes `OVER w` for no window at all.

**Fix.** We write each out first, by the `WINDOW` clause of its own `SELECT` (`syntax/windows.rs`). A name that is left is refused.

**Test.** Five queries in `relational/everyday.sql`.

**Cost.** None.
