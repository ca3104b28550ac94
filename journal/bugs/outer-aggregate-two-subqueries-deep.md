# An outer query's aggregate went unnoticed two subqueries deep

**How it showed.** By hand: `select (select max((select (select t.slots)))) from tasks t` gave a row for each task, where PostgreSQL gives one. So did an `EXISTS` within an `EXISTS` in an aggregate's `FILTER`.

**Cause.** [The check](outer-column-unnoticed.md) went by DataFusion's list of the outer columns that a subquery names. That leaves out those that only its own subqueries name.

**Fix.** The check is made beside the code that binds such columns, and finds them as that does. These queries are refused, as the manual says.

**Test.** Two queries in `clauses_that_would_have_another_meaning_are_refused`, which are answered without it. One in `needed.sql` was refused by the same mistake.

**Cost.** None.
