# `EXCEPT ALL` miscounted

**How it showed.** `except-all-miscounts`: it gave 0 rows for 12, and `INTERSECT ALL` 24 for 12. Both had since been refused.

**Cause.** DataFusion makes plain anti- and semi-joins of them.

**Fix.** The repeats of a row are [numbered on each side](../../crates/db/sql/src/dialect/typing/relations.rs), and the number is one more key of the join.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer`, and the random queries beside it.

**Cost.** Both sides are sorted.
