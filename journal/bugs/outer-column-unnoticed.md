# A subquery mistook which query a column belongs to

**How it showed.** By hand: `select (select max((select t.slots))) from tasks t` gave a row for each task, where PostgreSQL gives one, and so did an aggregate with the outer column only in its order. In `select (select public.jobs.tasks from jobs limit 1) from jobs` the column was read from the outer table.

**Cause.** The check for an aggregate of the outer query looked at neither its order nor its subqueries. And an inner table that hides an outer one is renamed, but a name with a schema was not.

**Fix.** The check looks at both, and such a name is renamed with its table.

**Test.** Two queries in `clauses_that_would_have_another_meaning_are_refused`, and two in `relational/everyday.sql`.

**Cost.** None.
