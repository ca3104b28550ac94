# `NOT IN` was wrong for nulls

**How it showed.** `not-in-mishandles-null`: beside an `OR`, or depending on the row, `NOT IN` gave 18 rows for 0.

**Cause.** Only DataFusion's plainest anti-join knows of nulls. The other forms had since been sent through `<> ALL`, which compared each row with each, and was refused among the selected values.

**Fix.** `IN`, `ANY` and `ALL` [ask three questions](../../crates/db/sql/src/plan/dependent/mod.rs): whether a row matches, whether one is null, and whether there is any. Each is a join or a single value.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer.

**Cost.** The subquery is read up to three times. Unless it depends on the row, two of those stop at their first row.
