# Some everyday orders failed, with no advice

**How it showed.** By hand: `select distinct slots + 1 … order by slots + 1` and `select job as tasks from jobs j order by j.tasks` failed with DataFusion's words about schemas.

**Cause.** After `DISTINCT` it does not know an expression again, and it cannot hold an alias beside a table's column of that name.

**Fix.** The first key becomes a position, and the alias gets a hidden suffix. Its errors for an inner `WITH` that hides an outer one, `HAVING` without groups, too few aliases for a table, and subqueries that it cannot tell apart are now `0A000`, and say what to write.

**Test.** Six queries in `relational/everyday.sql`, and three in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** None.
