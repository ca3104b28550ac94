# `ORDER BY` took another expression that prints alike

**How it showed.** By hand: `select a, not (a is null) … group by a, 2 order by (not a) is null` was ordered by its second column. So was `order by count(*)` beside a column named `"count(Int64(1))"`,
and a `WITH` query named `"public.jobs"` hid the view `public.jobs`. Two aggregates whose conditions differed only by parentheses failed.

**Cause.** DataFusion knows an expression or a table by how it prints, which is without parentheses and quotes.

**Fix.** An operand of `AND`, `NOT` or `IS` that needs parentheses gets a tag, until names are resolved. Refused with `0A000` are a dot in the name of a `WITH` query,
and ordering by an expression beside a column whose name reads like a printed one.

**Test.** Four queries in `relational/everyday.sql`, and two in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** Those two forms are refused also where they were right, as in `max(t.n) as "max(t.n)" … order by max(t.n)`.
