# Clauses were silently ignored

**How it showed.** `clauses-silently-ignored`. Most had been mended or refused already. `distinct on (1)` still gave one row, and `string_agg(… order by …)` could come out reversed.
A `WITH` query with a `LIMIT` could pick other rows for each of its uses.

**Cause.** DataFusion takes the position for a constant. Its `string_agg` claims to work on rows in the opposite order, and does not. And it runs a `WITH` query anew for each use.

**Fix.** A position is replaced by its column. [Our `string_agg`](../../crates/db/sql/src/dialect/aggregates/joined.rs) makes no such claim. A `WITH` query that could differ between its uses is [run once](../../crates/db/sql/src/plan/once.rs).

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer. `sql::postgres::clauses_that_would_have_another_meaning_are_refused` has `count(f.*)`, `TABLESAMPLE`, `WITH ORDINALITY` and windows that build on others.

**Cost.** Such a `WITH` query is kept in the session's memory, and is run by `EXPLAIN` too.
