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

## The rules in detail

Two forms run as one join, if only the subquery's `WHERE` and its columns name the outer row:

| form | example |
| --- | --- |
| rows, under `EXISTS`, `IN`, `ANY` or `ALL` | `exists (select 1 from leases l where l.worker = w.worker and l.slots > w.busy)` |
| aggregates that are tied to the row by equalities | `(select count(*) from leases l where l.worker = w.worker and l.slots > 1)` |

Any other form runs once for each distinct row, at some milliseconds each, and `EXPLAIN` shows `EachRowExec`. For many rows, join with a grouped subquery instead.
Such a subquery cannot hold an outer aggregate, and in an outer join's `ON` can depend on only one side.
