# `random()` was drawn twice in a sort's key or `coalesce`, and once for two subqueries

**How it showed.** `select (select random()) = (select random())` was true. `coalesce(nullif(floor(random() * 2), 0), 5)` failed, as did
`count(*)` over `order by random() limit 3`, and over a window that is partitioned or ordered by `random()`.

**Cause.** DataFusion runs one of two subqueries that look alike. It writes each value of `coalesce` out twice, to test it and to give it. And it works a key out anew wherever it looks at it.

**Fix.** Such subqueries are numbered, such a `coalesce` is a function of ours, and such a key is a column of the input.

**Test.** Five queries in `relational/everyday.sql`, which all fail without it.

**Cost.** A `coalesce` that draws works out all its values, so it fails if one does that is not needed.
