# In `HAVING`, an alias hid the outer query's column

**How it showed.** By hand: `select (select max(z) as slots from t having slots > 2) from tasks` compared the maximum, where PostgreSQL compares the task's slots. Inside an expression of `GROUP BY` it was the same.

**Cause.** PostgreSQL knows no aliases there. DataFusion looks among them before it looks at the outer query.

**Fix.** A name there that is no column of the query's own tables, but one of its aliases, is refused with `0A000`.

**Test.** Two queries in `clauses_that_would_have_another_meaning_are_refused`, and three in `needed.sql`.

**Cost.** `select count(*) as n … having n > 1`, which PostgreSQL refuses, is no longer answered.
