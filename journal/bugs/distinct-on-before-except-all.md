# `EXCEPT ALL` miscounted after `DISTINCT ON`

**How it showed.** In a review of [the fix of `EXCEPT ALL`](except-all-miscounts.md): with a `DISTINCT ON` of three equal rows on its left, `except all select 7` left none of them, and `intersect all select 7` kept all three.

**Cause.** The repeats were not numbered where the left side was any kind of `DISTINCT`. But the rows of `DISTINCT ON` can repeat.

**Fix.** Only a plain `DISTINCT` [goes unnumbered](../../crates/db/sql/src/dialect/typing/relations.rs).

**Test.** Two queries of `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer`.

**Cost.** None.
