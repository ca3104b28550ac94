# Scalar subqueries run first, and travel as constants

**Problem.** DataFusion runs a scalar subquery once, and its operators read the value from memory that they share. A
[fragment on another store](sql-push-down.md) cannot, so we had it turn every subquery into a join. It does that only in filters and
projections, so one inside an aggregate was an error. Its documentation warns of worse: a subquery of several rows multiplies the rows around it.

**Options**, weighed by reasoning.

1. *Keep the joins*, and move every subquery into a projection. Several rows still pass unnoticed, and all rows travel to the join.
2. *Run subqueries before planning*, and plan with their values. `worker = (select …)` would then be a lookup. But `EXPLAIN` would run them,
   and one inside a recursive query has no single value.
3. *Let DataFusion run them, and encode a fragment only when it starts*, with their values as constants.

**Choice.** 3, and 1 for subqueries that depend on the row. Filters and partial aggregates still run where the rows are. If a value
turns out too long for a store to take, the fragment is cut again, lower down.

**What failed.** `(select 1 where false) is null` came out false, since DataFusion takes a subquery for never null if its column is. And
two sums of different `count(*)`s had one name. Trying odd queries by hand in psql found the first, and a test the second.
