# A `WITH` query had other rows for each row of a subquery

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** "The first 5 tasks" were 0 to 8 tasks, and a recursive walk along `row_number()` met 64 to 73 of 100. An uncorrelated subquery inside a correlated one had up to 8 values.

**Cause.** Rows were kept only if their name was written twice. One use can also run many times, and each run gets the partitions' rows in another order.

**Fix.** `share_among_runs` keeps whatever is unsteady and depends neither on the row nor on the last round. It is called at the two places that repeat a plan.

**Test.** `sql::subqueries::rows_that_depend_on_no_row_are_the_same_for_each_row_and_in_each_round`.

**Cost.** Such rows stay in memory until the statement ends, and a condition on the outer row no longer narrows them. They are found once, where they were found for each row.
