# An ambiguous name was taken from the outer query

**How it showed.** The same attack: `where job in (select job from tasks t join logs l on …)` held for all jobs, where PostgreSQL fails.

**Cause.** DataFusion looks further out for any name that it cannot resolve in a subquery.

**Fix.** Names are [checked first](../../crates/db/sql/src/dialect/syntax/scope.rs) against the nearest row that has them. A table that hides one further out is given another name. That also lets a subquery of `jobs`, which has a column `tasks`, name `tasks.job`.

**Test.** `sql::postgres::what_operators_need_has_postgresqls_answer_or_its_error`.

**Cost.** None.
