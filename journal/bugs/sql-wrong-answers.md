# Expressions silently differed from PostgreSQL's

**How it showed.** The script `sql-wrong-answers`. 5 of 15 expressions had other values than in PostgreSQL, and `bigint` wrapped. Of 2,000 generated ones, 271 differed.

**Cause.** DataFusion's functions, casts and operators were used as they come.

**Fix.** [We have our own functions and typing](../sql-expressions.md), and whatever we have not written is an error.

**Test.** [`generated_queries_have_postgresqls_answer_or_an_error()`](../../crates/cli/tests/cluster/sql/postgres/mod.rs) and [`what_operators_need_has_postgresqls_answer_or_its_error()`](../../crates/cli/tests/cluster/sql/postgres/mod.rs).

**Cost.** Fewer functions are accepted. [The times](../sql-expressions.md) were measured in development builds only.
