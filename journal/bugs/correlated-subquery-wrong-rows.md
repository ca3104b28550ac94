# Subqueries that depend on the row gave wrong rows

**How it showed.** `correlated-subquery-wrong-rows`: a scalar subquery turned 2 rows into 16, and `0 in (select count(*) …)` missed rows. [Refusing all but two forms](../sql-shapes.md)
had ended that, but refused a fifth of [the random queries](sql-differs-from-postgres.md), and such everyday ones as each job's latest task.

**Cause.** DataFusion pulls the condition that names the row up past aggregates, limits, windows and outer joins.

**Fix.** The two simple forms become joins that we make ourselves. Any other is [run for each row](../../crates/db/sql/src/plan/dependent/each_row.rs), with that row's values as constants.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer. So does `what_operators_need_has_postgresqls_answer_or_its_error`.
The forms that `clauses_that_would_have_another_meaning_are_refused` demanded a refusal of have moved there.

**Cost.** A subquery of another form takes a query's time for each distinct row: 20 ms in a development build on a loaded machine. A grouped one that is tied by an equality was a join before, and is now among those.
A refused form has the SQLSTATE `0A000` and the exit code 1, where it had `42000` and 2.
