# A subquery in `VALUES` was refused

**How it showed.** `values ((select max(slots) from tasks))` failed with "the query engine cannot plan this query", though the manual has both.

**Cause.** DataFusion works a `VALUES` list out while it plans, before any subquery has been run.

**Fix.** The rows are numbered, and each value with a subquery is worked out by a `CASE` above them.

**Test.** Five queries in `needed.sql`, which fail without it.

**Cost.** None.
