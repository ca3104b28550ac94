# One item of `IN` or `CASE` changed how another was compared

**How it showed.** By hand: `'01' in ('1', slots)` was true for every task, and one `when` with a float made the others compare large integers as floats. With `grouping sets ((slots in (1, 2)), (slots))`, `slots not in (1, 2)` was null in other rows than in PostgreSQL.

**Cause.** We compare all items in one type, and PostgreSQL each pair in its own, unless they are the constants of an `IN`. And an expression that can be made from two keys was made from the other.

**Fix.** Where that can matter the query is refused with `0A000`.

**Test.** Four queries in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** Some such queries were right, as `rollup (a + 1, a)` was.
