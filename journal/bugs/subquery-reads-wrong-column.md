# A subquery read the column of another table

**How it showed.** `subquery-reads-wrong-column`: `exists (select * from tasks t join files f … where f.job = j.job)` tested `t.job`.

**Cause.** When DataFusion makes a join of a subquery, it renames columns by their bare names. Release 56.1 does the same.
It also takes two scans of `generate_series` for equal whatever their arguments, and runs only one of two equal subqueries.

**Fix.** No `EXISTS`, `IN` or dependent subquery is left for DataFusion. [We make the joins](../../crates/db/sql/src/plan/dependent/tied.rs), and first give each of the subquery's columns a name of its own.
A series is named after its arguments.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer.

**Cost.** See [the other subqueries](correlated-subquery-wrong-rows.md).
