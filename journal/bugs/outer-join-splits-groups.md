# An outer join split groups

**How it showed.** `outer-join-splits-groups`: a `GROUP BY` after a `LEFT JOIN` gave 8 groups for 2.

**Cause.** DataFusion takes a column that equals a constant to do so after nulls have been added.

**Fix.** [An operator of ours](../sql-shapes.md) above outer joins and grouping sets hides what is known of their rows. This had been mended already.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer.

**Cost.** Some sorts that could have been left out.
