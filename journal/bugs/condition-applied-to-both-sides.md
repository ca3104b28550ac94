# A condition was applied to both sides of a join

**How it showed.** An attack on [the mend of subqueries](subquery-reads-wrong-column.md): a join of `files` with itself, `where f.size > g.size + (select min(size) from files)`, gave 0 rows for 20.

**Cause.** DataFusion moves filters once more in the physical plan, where it matches columns by their bare names.

**Fix.** Those two rules are [taken out](../../crates/db/sql/src/plan/mod.rs).

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer`.

**Cost.** A condition with a subquery's value can be applied later than it was.
