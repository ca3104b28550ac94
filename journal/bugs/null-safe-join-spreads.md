# `IS NOT DISTINCT FROM` spread to other conditions

**How it showed.** `null-safe-join-spreads`: with it in one join, `=` matched nulls too.

**Cause.** DataFusion has one flag for all the keys of neighbouring joins, and its parser gives the operator too low a precedence.

**Fix.** The condition is [hidden in a call](../sql-shapes.md), the tree is mended after parsing, and rows of values are refused. This had been mended already.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer. `sql::postgres::clauses_that_would_have_another_meaning_are_refused` has the rows of values.

**Cost.** A join on that condition alone compares each row with each.
