# `IN` with a subquery in its list compared in another type

**How it showed.** By hand: `select '01' in ('1', (select t.slots)) from tasks t` was true for every task, and in PostgreSQL only for those with one slot. Large integers beside a float were rounded likewise.

**Cause.** PostgreSQL compares the value with each item that names a column in the type of those two, and we in the type of all. We refused the lists where that matters, but did not look for columns in subqueries.

**Fix.** Any subquery in the list counts as naming a column.

**Test.** Two queries in `clauses_that_would_have_another_meaning_are_refused`, which are answered without it.

**Cost.** Such a mix of types is refused also if the subquery names no column, though that was right.
