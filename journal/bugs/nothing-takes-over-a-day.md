# Nothing took over a day

**How it showed.** `nothing-takes-over-a-day`: `now() - submitted_at > interval '1 day'` was never true.

**Cause.** Intervals were compared field by field.

**Fix.** They are [compared by their length](../sql-expressions.md). This had been mended already.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer.

**Cost.** None.
